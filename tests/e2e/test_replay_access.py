"""Replays that outlast their token, and clients that request replays without reading them."""

import concurrent.futures
import contextlib
import dataclasses
import pathlib
import re
import socket
import struct
import subprocess
import time
import urllib.parse
import urllib.request

import pytest
from http_tools import count_durable_segments, fetch_status, fetch_url, read_metrics
from media_tools import FFMPEG, decode_video
from native_client import NativeClient, native
from replay_tools import fetch_playlist, list_segment_urls, sum_durations, wait_for_end
from scripted_broadcast import ScriptedPublisher, encode_packets

STREAM = "europe.show"
CLIENT_COUNT = 50
MAX_GROWTH_BYTES = 700 << 20


def test_started_replay_outlasts_token_but_not_its_broadcast(
    start_cluster, start_process, wait_until, tmp_path
):
    cluster = start_cluster("small", "--set", "auth.anonymous_replay=false")
    packets = encode_packets(tmp_path / "source.mp4", 14)
    base_url = cluster.get_replay_url("cgk", STREAM)

    def create_token(lifetime_s):
        arguments = ["--replay", STREAM, f"--lifetime-s={lifetime_s}"]
        return cluster.run_command("token", *arguments).strip()

    full_url = f"{base_url}?token={create_token(600)}"
    with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
        publisher.send_packets([p for p in packets if p.decode_time_s < 7])
        wait_until(lambda: sum_durations(fetch_playlist(full_url)) > 3)
        token = create_token(6)
        url = f"{base_url}?token={token}"
        copy = tmp_path / "copy.mp4"
        player = start_process(FFMPEG + ["-live_start_index", "0", "-i", url, "-c", "copy", copy])
        with urllib.request.urlopen(url, timeout=30) as response:
            reload_url = response.url
        wait_until(lambda: fetch_status(url) == 403, description="the token expires")
        publisher.send_packets([p for p in packets if p.decode_time_s >= 7])
    assert player.wait(timeout=60) == 0
    assert decode_video(copy) == decode_video(tmp_path / "source.mp4")

    with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
        publisher.send_packets(packets)
    later_url = list_segment_urls(full_url, wait_for_end(wait_until, full_url, 28))[-1]
    playlist = wait_for_end(wait_until, reload_url, 14)
    grant = reload_url.partition("token=")[2]
    for segment_url in list_segment_urls(reload_url, playlist):
        assert segment_url.endswith(grant), "a grant must not be renewed"
        assert fetch_status(segment_url, Authorization=f"Bearer {token}") == 200
    assert fetch_status(later_url) == 200
    later_id = later_url.rpartition("/")[2].partition(".")[0]
    for forbidden_url in (
        later_url.partition("token=")[0] + f"token={grant}",
        re.sub("&audio=[^&]*", rf"\g<0>,{later_id}", segment_url),
        base_url.replace("index.m3u8", f"init.mp4?video={later_id}&token={grant}"),
        reload_url.replace(STREAM, "other", 1),
    ):
        assert fetch_status(forbidden_url) == 403, forbidden_url

    with contextlib.closing(NativeClient(cluster.get_node("cgk")["native_address"])) as client:
        client.open_channel(native.LIST, STREAM.encode(), grant.encode())
        listing = client.receive_reply(native.SEGMENT_LIST)
    generations = {entry.get_message(1).get_integer(1) for entry in listing.list_messages(1)}
    assert len(generations) == 1 and int(later_id.partition("-")[0]) not in generations
    assert not listing.get_bytes(2), "a grant must not be renewed"


def encode_field(number, content):
    """Return a Protocol Buffers field of under 128 bytes."""
    return bytes([number << 3 | 2, len(content)]) + content


def encode_native_requests(segment_id):
    """Return a hello, and the limit of 64 requests for one segment."""
    generation, nonce, index = segment_id.split("-")
    key = struct.pack("<BBBQBB", 0x08, int(generation), 0x11, int(nonce, 16), 0x18, int(index))
    fetch = encode_field(8, encode_field(1, STREAM.encode()) + encode_field(2, key))
    messages = [encode_field(1, b"\x08\x01")] + 64 * [fetch]
    return b"".join(
        struct.pack(">BII", 1, channel, len(message)) + message
        for channel, message in enumerate(messages)
    )


def read_peak_memory_bytes(node):
    status = pathlib.Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) << 10


def record_large_segment(cluster, wait_until, tmp_path):
    """Return the URLs of the playlist and of its one segment, and the segment's response."""

    def pad_packet(packet):
        filler = b"\x0c" + b"\xff" * 500_000 + b"\x80"
        payload = packet.payload + len(filler).to_bytes(4, "big") + filler
        return dataclasses.replace(packet, payload=payload) if packet.track == "video" else packet

    node = cluster.get_node("sin")
    packets = encode_packets(tmp_path / "source.mp4", 2)
    with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
        publisher.send_packets(map(pad_packet, packets))
    wait_until(lambda: count_durable_segments(node, STREAM) == 1, timeout_s=60)
    url = cluster.get_replay_url("sin", STREAM)
    (segment_url,) = list_segment_urls(url, wait_for_end(wait_until, url, 2))
    expected_response = fetch_url(segment_url)
    assert len(expected_response[1]) > 24_000_000
    return url, segment_url, expected_response


@pytest.mark.parametrize("protocol", ["hls", "native"])
def test_clients_that_do_not_read_hold_bounded_memory(
    start_cluster, wait_until, tmp_path, protocol
):
    cluster = start_cluster("small")
    node = cluster.get_node("sin")
    url, segment_url, expected_response = record_large_segment(cluster, wait_until, tmp_path)
    initial_bytes = read_peak_memory_bytes(node)

    target = "/" + segment_url.split("/", 3)[3]
    if protocol == "hls":
        address, requests = node["http_url"], 8 * f"GET {target} HTTP/1.1\r\n\r\n".encode()
    else:
        address = "//" + node["native_address"]
        requests = encode_native_requests(target.rpartition("/")[2].partition(".")[0])
    address = urllib.parse.urlsplit(address)
    with contextlib.ExitStack() as stack:
        for _ in range(CLIENT_COUNT):
            client = stack.enter_context(socket.create_connection((address.hostname, address.port)))
            client.sendall(requests)
        # These users have the same address as the clients that do not read.
        assert sum_durations(fetch_playlist(url)) > 0
        assert fetch_url(segment_url) == expected_response
        command = [cluster.binary, "replay", STREAM, "--edge", node["native_address"]]
        assert b" frames " in subprocess.check_output(command, timeout=60)
        growth_bytes = read_peak_memory_bytes(node) - initial_bytes
    assert growth_bytes < MAX_GROWTH_BYTES, f"the peak memory grew by {growth_bytes >> 20} MiB"
    assert read_metrics(node["admin_url"])["edge_stalled_replays_total"] > 0


@pytest.mark.parametrize("source", ["same_address", "distinct_addresses"])
def test_reader_overtakes_clients_that_do_not_read(start_cluster, wait_until, tmp_path, source):
    client_count = 300
    cluster = start_cluster("small", "--set", "edge.workers=3")
    _, segment_url, expected_response = record_large_segment(cluster, wait_until, tmp_path)
    address = urllib.parse.urlsplit(segment_url)
    with contextlib.ExitStack() as stack:
        for index in range(client_count):
            host = "127.0.0.1" if source == "same_address" else f"127.1.{index >> 7}.{index % 128}"
            client = socket.create_connection((address.hostname, address.port), 30, (host, 0))
            stack.enter_context(client)
            client.sendall(f"GET {address.path}?{address.query} HTTP/1.1\r\n\r\n".encode())
        for _ in range(3):
            assert fetch_url(segment_url) == expected_response
        metrics = read_metrics(cluster.get_node("sin")["admin_url"])
    assert metrics["edge_stalled_replays_total"] < client_count / 3


def test_readers_at_one_address_take_turns_beyond_memory_limit(start_cluster, wait_until, tmp_path):
    cluster = start_cluster("small", "--set", f"edge.max_replay_bytes={1 << 20}")
    with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
        publisher.send_packets(encode_packets(tmp_path / "source.mp4", 4))
    url = cluster.get_replay_url("cgk", STREAM)
    segment_urls = list_segment_urls(url, wait_for_end(wait_until, url, 4))
    expected_responses = [fetch_url(segment_url) for segment_url in segment_urls]
    with concurrent.futures.ThreadPoolExecutor(100) as executor:
        assert list(executor.map(fetch_url, 100 * segment_urls)) == 100 * expected_responses
    assert read_metrics(cluster.get_node("cgk")["admin_url"])["edge_stalled_replays_total"] == 0


def test_steady_reader_is_not_closed_while_memory_is_short(start_cluster, wait_until, tmp_path):
    cluster = start_cluster("small", "--set", f"edge.max_replay_bytes={1 << 20}")
    _, segment_url, expected_response = record_large_segment(cluster, wait_until, tmp_path)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        with urllib.request.urlopen(segment_url, timeout=30) as response:
            waiting_request = executor.submit(fetch_url, segment_url)
            # At 3 Mbit/s, the socket's buffer takes over 2 s to drain.
            body = b""
            for _ in range(60):
                body += response.read(37_500)
                time.sleep(0.1)
            assert body + response.read() == expected_response[1]
        assert waiting_request.result() == expected_response
