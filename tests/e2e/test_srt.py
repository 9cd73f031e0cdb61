"""Publishes MPEG-TS over SRT with ffmpeg against running relays."""

import concurrent.futures
import contextlib
import itertools
import mmap
import pathlib
import select
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
import urllib.request

import pytest
from http_tools import count_durable_segments, read_metrics
from media_tools import (
    FFMPEG,
    FRAME_RATE,
    FlvViewer,
    assert_is_contiguous_part,
    build_decode_command,
    decode_video,
    encode_clip,
    encode_file,
    parse_checksums,
)
from paced_publishers import (
    FLV_HEADER_BYTES,
    SRT_MESSAGE_BYTES,
    SRTO_FC,
    SRTO_LATENCY,
    SRTO_PACKETFILTER,
    SRTO_RCVBUF,
    VIDEO,
    SrtPublisher,
    list_frame_times_ms,
    read_tags,
)
from webhook_receiver import WebhookReceiver

STREAM = "europe.show"
TIMESTAMP_WRAP_S = 2**33 / 90_000
SHORT_STREAM_S = 3
NULL_PACKET = b"\x47\x1f\xff\x10" + bytes(184)


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    return encode_clip(tmp_path_factory.mktemp("srt") / "clip.flv", "testsrc2", "320x180")


@pytest.fixture(scope="module")
def short_stream(tmp_path_factory):
    return encode_file(
        tmp_path_factory.mktemp("srt") / "short.ts",
        f"-f lavfi -i testsrc2=size=320x180:rate={FRAME_RATE} -t {SHORT_STREAM_S}"
        f" -c:v libx264 -preset ultrafast -g {FRAME_RATE}",
    ).read_bytes()


@pytest.fixture
def start_publisher(start_process, clip):
    def start(srt_url, stream_id, *options):
        return start_process(
            FFMPEG
            + ["-loglevel", "warning", "-re", "-i", clip, "-c", "copy", *options]
            + ["-pes_payload_size", "0", "-f", "mpegts", "-srt_streamid", stream_id, srt_url],
            stderr=subprocess.PIPE,
            text=True,
        )

    return start


def format_stream_id(token):
    return f"#!::r=live/{STREAM},m=publish,token={token}"


def check_playback(url, clip, duration_s):
    """Decode duration_s of url, and compare it with consecutive frames of clip."""
    result = subprocess.run(
        build_decode_command(url, "-t", str(duration_s)), capture_output=True, text=True, timeout=60
    )
    assert (result.returncode, result.stderr) == (0, "")
    checksums = parse_checksums(result.stdout)
    expected_checksums = decode_video(clip)
    assert len(checksums) >= (duration_s - 1) * FRAME_RATE
    assert_is_contiguous_part(checksums, expected_checksums)
    assert len(parse_checksums(result.stdout, stream_index=1)) >= (duration_s - 1) * 40


def test_stream_crosses_timestamp_wrap_and_is_recorded(
    start_cluster, start_publisher, clip, wait_until
):
    cluster = start_cluster("small")
    start_publisher(
        cluster.get_node("lon")["srt_url"],
        format_stream_id(cluster.create_token(STREAM)),
        *["-output_ts_offset", str(TIMESTAMP_WRAP_S - 5)],
    )
    node = cluster.get_node("cgk")
    check_playback(f"{node['http_url']}/live/{STREAM}.flv", clip, duration_s=6)
    wait_until(lambda: count_durable_segments(node, STREAM) >= 2)
    check_playback(f"{node['http_url']}/replay/{STREAM}/index.m3u8", clip, duration_s=3)


def test_frozen_publisher_loses_stream_to_new_one(start_cluster, start_publisher):
    cluster = start_cluster("small")
    token = cluster.create_token(STREAM)
    viewer = FlvViewer(cluster, "cgk", STREAM)
    old_publisher = start_publisher(cluster.get_node("lon")["srt_url"], format_stream_id(token))
    viewer.read_video_frames(1)
    old_publisher.send_signal(signal.SIGSTOP)
    new_publisher = start_publisher(
        cluster.get_node("fra")["srt_url"], f"live/{STREAM}?token={token}"
    )
    viewer.read_until_second_configuration()
    old_publisher.send_signal(signal.SIGCONT)
    viewer.read_video_frames(2 * FRAME_RATE)
    assert old_publisher.wait(timeout=30) != 0
    assert new_publisher.poll() is None
    assert len(viewer.video_records) == 2
    assert viewer.video_timestamps_ms == sorted(set(viewer.video_timestamps_ms))


def test_backlog_of_paused_edge_is_reported_as_gap(start_cluster, start_publisher):
    cluster = start_cluster("small")
    viewer = FlvViewer(cluster, "fra", STREAM)
    stream_id = format_stream_id(cluster.create_token(STREAM))
    start_publisher(cluster.get_node("lon")["srt_url"], stream_id)
    viewer.read_video_frames(1)
    cluster.apply_fault(type="pause_site", site="lon", duration_s=2)
    viewer.read_video_frames(3 * FRAME_RATE)
    timestamps_ms = viewer.video_timestamps_ms
    assert max(b - a for a, b in zip(timestamps_ms, timestamps_ms[1:])) >= 1300
    assert b"onGap" in viewer.data


def test_backlog_is_not_played_if_caller_closes_during_pause(start_relay, start_publisher):
    relay = start_relay()
    with urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=30) as viewer:
        stream_id = format_stream_id(relay.create_token(STREAM))
        publisher = start_publisher(f"srt://{relay.get_address('SRT')}", stream_id, "-t", "4")
        viewer.read(FLV_HEADER_BYTES)
        tags = read_tags(viewer)
        start_ms = next(tag for tag in tags if tag.kind == VIDEO).time_ms
        relay.process.send_signal(signal.SIGSTOP)
        publisher.wait(timeout=30)
        time.sleep(1)
        relay.process.send_signal(signal.SIGCONT)
        times_ms = list_frame_times_ms(tags, VIDEO)
    assert [time_ms for time_ms in times_ms if time_ms - start_ms > 3000] == []


@contextlib.contextmanager
def delay_handshake(address, delay_s):
    """Yield the port of a proxy that delays the first conclusion and drops 1 of 37 data packets."""
    host, _, port = address.rpartition(":")
    relay_address, stop_event = (host, int(port)), threading.Event()

    def forward_packets():
        caller_address, is_delayed, data_count = None, False, 0
        while not stop_event.is_set():
            if not select.select([proxy], [], [], 0.1)[0]:
                continue
            data, source = proxy.recvfrom(2000)
            if source == relay_address:
                proxy.sendto(data, caller_address)
                continue
            caller_address = source
            is_conclusion = data[:2] == b"\x80\0" and data[36:40] == b"\xff" * 4
            if is_conclusion and not is_delayed:
                is_delayed = True
                time.sleep(delay_s)
            is_data = data[0] < 0x80
            data_count += is_data
            if not is_data or data_count % 37 != 0:
                proxy.sendto(data, relay_address)

    with socket.socket(type=socket.SOCK_DGRAM) as proxy:
        proxy.bind(("127.0.0.1", 0))
        thread = threading.Thread(target=forward_packets)
        thread.start()
        try:
            yield proxy.getsockname()[1]
        finally:
            stop_event.set()
            thread.join()


@pytest.mark.parametrize(
    "options",
    [
        {},
        {SRTO_PACKETFILTER: b"fec,cols:5"},
        {SRTO_PACKETFILTER: b"fec,cols:5,arq:never"},
        {SRTO_PACKETFILTER: b"fec,cols:2,rows:-2,layout:even,arq:never"},
    ],
    ids=["arq", "fec", "row_parity_only", "column_parity_only"],
)
def test_delayed_handshake_delays_no_frame(dedicated_cores, start_relay, short_stream, options):
    relay = start_relay()
    stream_id = format_stream_id(relay.create_token(STREAM))
    # The wait for a starting relay's registrar, together with the delay, would exceed libsrt's
    # connection timeout of 3 s.
    with SrtPublisher(relay.get_address("SRT"), stream_id):
        pass

    def read_all_frames(viewer):
        viewer.read(FLV_HEADER_BYTES)
        frames = (tag for tag in read_tags(viewer) if tag.is_frame())
        for _ in range(SHORT_STREAM_S * FRAME_RATE):
            assert next(frames, None), "a frame is missing"
        return time.monotonic()

    with (
        urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=30) as viewer,
        delay_handshake(relay.get_address("SRT"), delay_s=2) as port,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        last_frame_time = executor.submit(read_all_frames, viewer)
        with SrtPublisher(f"127.0.0.1:{port}", stream_id, options) as publisher:
            publisher.send_stream(short_stream, SHORT_STREAM_S)
            # Lets the last losses be detected and repaired.
            publisher.send_stream(NULL_PACKET * 7 * 20 + NULL_PACKET, 0.2)
            end_time = time.monotonic()
        assert last_frame_time.result() - end_time < 1.2


def test_unrepaired_uplink_loss_is_reported_as_gap(
    start_relay, start_lossy_proxy, start_publisher, wait_until
):
    relay = start_relay("srt.latency_ms=120")
    # The round trip exceeds srt.latency_ms, so every retransmission is too late.
    port = start_lossy_proxy(relay.get_address("SRT"), delay_ms=100, loss_percent=2)
    start_publisher(f"srt://127.0.0.1:{port}", format_stream_id(relay.create_token(STREAM)))
    data = bytearray()
    with urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=30) as viewer:

        def has_received_gap():
            data.extend(viewer.read1())
            return b"onGap" in data

        wait_until(has_received_gap, description="the viewer receives onGap")


def test_loss_without_audio_is_reported_before_next_keyframe(start_relay, wait_until, tmp_path):
    # Only the first half has keyframes.
    data = encode_file(
        tmp_path / "source.ts",
        f"-f lavfi -i testsrc2=size=320x180:rate={FRAME_RATE} -t 6"
        " -c:v libx264 -preset ultrafast -g 1000 -force_key_frames 0,0.5,1,1.5,2,2.5",
    ).read_bytes()
    loss_offset = len(data) // SRT_MESSAGE_BYTES * 3 // 4 * SRT_MESSAGE_BYTES
    relay = start_relay()
    wait_until(lambda: "has recovered" in relay.read_log(), description="the relay accepts claims")
    with (
        urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=10) as viewer,
        SrtPublisher(
            relay.get_address("SRT"), format_stream_id(relay.create_token(STREAM))
        ) as publisher,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        damaged_data = data[:loss_offset] + data[loss_offset + SRT_MESSAGE_BYTES:]
        executor.submit(publisher.send_stream, damaged_data, 6)
        viewer.read(FLV_HEADER_BYTES)
        assert any(b"onGap" in tag.body for tag in read_tags(viewer))
        assert "closing the SRT connection" not in relay.read_log()


def test_truncated_last_pes_packet_is_reported_as_gap(start_cluster, tmp_path):
    # Each frame of noise spans dozens of SRT messages.
    source = encode_file(
        tmp_path / "source.ts",
        f"-f lavfi -i color=s=160x90:r={FRAME_RATE},noise=alls=99:allf=t -t 3"
        f" -c:v libx264 -preset ultrafast -qp 0 -g {FRAME_RATE}",
    )
    data = source.read_bytes()
    cluster = start_cluster("small")
    viewer = FlvViewer(cluster, "lon", STREAM)
    stream_id = format_stream_id(cluster.create_token(STREAM))
    address = cluster.get_node("lon")["srt_url"].removeprefix("srt://")
    with SrtPublisher(address, stream_id) as publisher:
        publisher.send_stream(data[: (len(data) // SRT_MESSAGE_BYTES - 2) * SRT_MESSAGE_BYTES], 3)
    viewer.read_video_frames(1)
    start_offset = len(viewer.data)
    while b"onGap" not in viewer.data[start_offset:]:
        viewer.read_tag()


def test_large_flow_window_is_accepted_without_allocation(start_relay, wait_until):
    relay = start_relay()
    stream_id = format_stream_id(relay.create_token(STREAM))

    def read_resident_bytes():
        fields = pathlib.Path(f"/proc/{relay.process.pid}/statm").read_text().split()
        return int(fields[1]) * mmap.PAGESIZE

    with SrtPublisher(relay.get_address("SRT"), stream_id):
        resident_bytes = read_resident_bytes()
    # libsrt would allocate 34 MB for this window.
    options = {SRTO_FC: 1_400_000, SRTO_RCVBUF: 2**31 - 1}
    with SrtPublisher(relay.get_address("SRT"), stream_id, options) as publisher:
        publisher.send_stream(NULL_PACKET, 0)
        wait_until(lambda: read_metrics(relay.get_http_url("admin"))["edge_received_bytes_total"])
        assert read_resident_bytes() - resident_bytes < 25e6


def test_fec_matrix_beyond_the_limit_is_refused(start_relay):
    relay = start_relay()
    address = relay.get_address("SRT")
    stream_id = format_stream_id(relay.create_token(STREAM))
    for matrix in (b"cols:8193", b"cols:128,rows:-65", b"rows:65 rows,cols:4294967424"):
        with (
            pytest.raises(ConnectionRefusedError, match="1406"),
            SrtPublisher(address, stream_id, {SRTO_PACKETFILTER: b"fec," + matrix}),
        ):
            pass
    for options in ({}, {SRTO_PACKETFILTER: b"fec,cols:128,rows:64"}):
        with SrtPublisher(address, stream_id, options) as publisher:
            publisher.send_stream(NULL_PACKET, 0)


@pytest.mark.parametrize("latency_ms, silence_s", [(400, 6), (6000, 0)])
def test_shutdown_ends_broadcast(start_relay, short_stream, latency_ms, silence_s, wait_until):
    relay = start_relay()
    stream_id = format_stream_id(relay.create_token(STREAM))
    with SrtPublisher(relay.get_address("SRT"), stream_id, {SRTO_LATENCY: latency_ms}) as publisher:
        publisher.send_stream(short_stream, 0.5)
        time.sleep(silence_s)
    wait_until(lambda: "closing the SRT connection" in relay.read_log())
    assert "the publisher disconnected" in relay.read_log()


def test_latency_holds_more_than_default_receive_buffer(start_relay, wait_until):
    relay = start_relay()
    stream_id = format_stream_id(relay.create_token(STREAM))
    null_packets = NULL_PACKET * 7 * 10_000
    with SrtPublisher(relay.get_address("SRT"), stream_id, {SRTO_LATENCY: 4000}) as publisher:
        publisher.send_stream(null_packets, 2)
        wait_until(
            lambda: read_metrics(relay.get_http_url("admin"))["edge_received_bytes_total"]
            == len(null_packets)
        )


@pytest.mark.parametrize(
    "stop_signal, expected_event",
    [(signal.SIGKILL, "session.disconnected"), (signal.SIGINT, "session.ended")],
)
def test_long_latency_distinguishes_timeout_from_shutdown(
    start_relay, start_publisher, wait_until, tmp_path, stop_signal, expected_event
):
    secret_path = tmp_path / "webhook.secret"
    secret_path.write_text("s" * 32)
    with WebhookReceiver() as receiver:
        relay = start_relay(f"webhook.url={receiver.url}", f"webhook.secret_file={secret_path}")
        url = f"srt://{relay.get_address('SRT')}?latency=3000000"
        publisher = start_publisher(url, format_stream_id(relay.create_token(STREAM)))
        wait_until(lambda: receiver.list_events("session.started"))
        publisher.send_signal(stop_signal)
        wait_until(lambda: receiver.list_events(expected_event))


def test_relay_checks_token_and_passphrase(start_relay, start_publisher, clip, tmp_path):
    passphrase = "p" * 32
    (tmp_path / "passphrase").write_text(passphrase)
    relay = start_relay(f"srt.passphrase_file={tmp_path / 'passphrase'}")
    plain_url = f"srt://{relay.get_address('SRT')}"
    url = f"{plain_url}?passphrase={passphrase}"
    token = relay.create_token(STREAM)
    for refused_url, stream_id in [
        (url, format_stream_id(relay.create_token("other"))),
        (url, f"#!::r=live/{STREAM},m=request,token={token}"),
        (plain_url, format_stream_id(token)),
    ]:
        assert "failed" in start_publisher(refused_url, stream_id).communicate(timeout=30)[1]

    start_publisher(url, urllib.parse.quote(f"{format_stream_id(token)},vendor_name=x", safe=""))
    check_playback(f"{relay.get_http_url()}/live/{STREAM}.flv", clip, duration_s=2)
    assert token not in relay.read_log()


def test_hevc_and_opus_replay_as_published(start_cluster, start_process, wait_until, tmp_path):
    source = encode_file(
        tmp_path / "source.ts",
        f"-f lavfi -i testsrc2=size=320x180:rate={FRAME_RATE} -f lavfi -i sine -t 12 -c:a libopus"
        " -c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=25:open-gop=0",
    )
    cluster = start_cluster("small")
    node = cluster.get_node("fra")
    start_process(
        FFMPEG
        + ["-readrate", "2", "-i", source, "-c", "copy", "-f", "mpegts", "-srt_streamid"]
        + [format_stream_id(cluster.create_token(STREAM)), node["srt_url"]]
    )
    wait_until(lambda: count_durable_segments(node, STREAM) >= 2)
    check_playback(f"{node['http_url']}/replay/{STREAM}/index.m3u8", source, duration_s=3)


def test_shutdown_after_lost_last_messages_is_a_gap_of_unknown_length(start_relay, short_stream):
    relay = start_relay()
    # To the edge, this is a stream whose last picture is lost before the shutdown.
    video_start = b"\x47\x41\x00"
    starts = range(0, len(short_stream), 188)
    end = max(start for start in starts if short_stream.startswith(video_start, start))
    with urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=40) as viewer:
        stream_id = format_stream_id(relay.create_token(STREAM))
        with SrtPublisher(relay.get_address("SRT"), stream_id) as publisher:
            publisher.send_stream(short_stream[:end], SHORT_STREAM_S)
        viewer.read(FLV_HEADER_BYTES)
        assert any(b"onGap" in tag.body and b"first" not in tag.body for tag in read_tags(viewer))


def test_timeout_of_a_publisher_is_a_gap_of_unknown_length(start_relay, start_publisher):
    relay = start_relay()
    with urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=40) as viewer:
        url = f"srt://{relay.get_address('SRT')}"
        publisher = start_publisher(url, format_stream_id(relay.create_token(STREAM)))
        viewer.read(FLV_HEADER_BYTES)
        tags = read_tags(viewer)
        next(tag for tag in tags if tag.is_keyframe())
        publisher.kill()
        assert any(b"onGap" in tag.body and b"first" not in tag.body for tag in tags)


def test_reconnect_after_an_outage_is_a_gap_of_unknown_length(start_relay, start_publisher):
    relay = start_relay()
    with urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=40) as viewer:
        url = f"srt://{relay.get_address('SRT')}"
        publisher = start_publisher(url, format_stream_id(relay.create_token(STREAM)))
        viewer.read(FLV_HEADER_BYTES)
        tags = read_tags(viewer)
        next(tag for tag in tags if tag.is_keyframe())
        publisher.kill()
        # Longer than the frame deadline, and shorter than the connection's timeout of 5 s.
        time.sleep(1)
        start_publisher(url, format_stream_id(relay.create_token(STREAM)))
        later_tags = itertools.islice(tags, 150)
        assert any(b"onGap" in tag.body and b"first" not in tag.body for tag in later_tags)
