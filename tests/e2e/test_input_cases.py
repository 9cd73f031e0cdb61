"""Unusual but valid input from real encoders, through a cluster, its recordings and its tables."""

import asyncio
import os
import signal
import struct
import shutil
import subprocess
import time
import urllib.parse
import urllib.request

import pytest
from http_tools import count_durable_segments, read_metrics
from media_tools import (
    FFMPEG,
    FlvViewer,
    assert_is_contiguous_part,
    build_decode_command,
    decode_track,
    decode_video,
    encode_file,
    parse_checksums,
)
from scenario_tools import SOURCE_DIRECTORY

RECENT_FFMPEG = os.environ.get("ZEPHYR_RECENT_FFMPEG") or shutil.which(
    SOURCE_DIRECTORY / "build/ffmpeg/bin/ffmpeg"
)
needs_recent_ffmpeg = pytest.mark.skipif(
    not RECENT_FFMPEG, reason="set ZEPHYR_RECENT_FFMPEG to the path of ffmpeg 8 or later"
)
VIDEO_INPUT = "-f lavfi -i testsrc2=size=160x90:rate=25"
H264 = "-c:v libx264 -preset veryfast -sc_threshold 0"
AUDIO_FLAG, VIDEO_FLAG = 4, 1


def build_publish_command(cluster, stream, path, program="ffmpeg"):
    url = cluster.create_publish_url("lon", stream)
    return [program, *FFMPEG[1:], "-readrate", "2", "-i", path, "-c", "copy", "-f", "flv", url]


def test_unusual_track_layouts_play_and_close_segments(
    start_cluster, start_process, wait_until, tmp_path
):
    # The encoder's arguments, and the track flags of a viewer who was there from the start.
    cases = {
        "audio-only": ("-f lavfi -i sine -c:a aac", AUDIO_FLAG),
        "video-only": (f"{VIDEO_INPUT} {H264} -g 25", VIDEO_FLAG),
        "one-keyframe": (f"{VIDEO_INPUT} {H264} -g 10000", VIDEO_FLAG),
        "late-audio": (
            f"{VIDEO_INPUT} -itsoffset 3 -f lavfi -i sine {H264} -g 25 -c:a aac",
            AUDIO_FLAG | VIDEO_FLAG,
        ),
    }
    files = {
        stream: encode_file(tmp_path / f"{stream}.flv", f"{arguments} -t 10")
        for stream, (arguments, _) in cases.items()
    }
    cluster = start_cluster("small")
    viewers = {stream: FlvViewer(cluster, "lon", stream) for stream in cases}
    publishers = [start_process(build_publish_command(cluster, *item)) for item in files.items()]
    for stream, (_, flags) in cases.items():
        viewers[stream].read_tag()
        assert viewers[stream].data[4] == flags, stream
    node = cluster.get_node("cgk")
    for stream in cases:
        wait_until(lambda: count_durable_segments(node, stream) >= 2, description=stream)
    assert [publisher.wait(timeout=60) for publisher in publishers] == [0] * len(cases)

    for stream in ("video-only", "one-keyframe", "late-audio"):
        expected_checksums = decode_video(files[stream])
        replay_url = cluster.get_replay_url("fra", stream)
        wait_until(lambda: decode_video(replay_url) == expected_checksums)
    assert len(decode_track(cluster.get_replay_url("fra", "audio-only"), "a")) >= 100


def test_broadcast_that_ends_while_its_edge_is_paused_is_recorded_whole(
    start_cluster, start_process, wait_until, tmp_path
):
    source = encode_file(tmp_path / "source.flv", f"{VIDEO_INPUT} {H264} -g 25 -t 6")
    cluster = start_cluster("small")
    viewer = FlvViewer(cluster, "lon", "show")
    publisher = start_process(build_publish_command(cluster, "show", source))
    viewer.read_video_frames(1)
    cluster.apply_fault(type="pause_site", site="lon", duration_s=4)
    assert publisher.wait(timeout=60) == 0
    wait_until(lambda: count_durable_segments(cluster.get_node("cgk"), "show") == 3)
    assert decode_video(cluster.get_replay_url("fra", "show")) == decode_video(source)


def test_resolution_change_in_band_reaches_late_viewer_and_segments(
    start_cluster, start_process, wait_until, tmp_path
):
    parts = [
        encode_file(
            tmp_path / f"{size}.h264",
            f"-f lavfi -i testsrc2=size={size}:rate=25 -t {duration_s} {H264} -bf 0 -g 25",
        )
        for size, duration_s in (("160x90", 3), ("320x180", 9))
    ]
    # The FLV file has one sequence header; the second resolution is announced only in band.
    source = encode_file(tmp_path / "source.flv", f"-r 25 -i concat:{parts[0]}|{parts[1]} -c copy")
    cluster = start_cluster("small")
    early_viewer = FlvViewer(cluster, "lon", "show")
    publisher = start_process(build_publish_command(cluster, "show", source))
    early_viewer.read_until_second_configuration()
    early_viewer.read_video_frames(30)
    late_viewer = FlvViewer(cluster, "cgk", "show")
    late_viewer.read_video_frames(1)
    early_viewer.read_video_frames(50)
    assert late_viewer.video_records == early_viewer.video_records[1:]

    assert publisher.wait(timeout=60) == 0
    expected_checksums = decode_video(parts[0]) + decode_video(parts[1])
    replay_url = cluster.get_replay_url("fra", "show")
    wait_until(lambda: decode_video(replay_url) == expected_checksums)


@needs_recent_ffmpeg
@pytest.mark.parametrize(
    "encoder", ["libx265 -preset ultrafast -x265-params log-level=none:open-gop=0", "libsvtav1"]
)
def test_enhanced_rtmp_passes_first_tracks(start_cluster, start_process, tmp_path, encoder):
    source = encode_file(
        tmp_path / "source.flv",
        f"{VIDEO_INPUT} -f lavfi -i sine=sample_rate=48000 -t 30 -map 0 -map 1 -map 1"
        f" -c:v {encoder} -g 25 -c:a libopus",
        RECENT_FFMPEG,
    )
    cluster = start_cluster("small")
    publish_command = build_publish_command(cluster, "show", source, RECENT_FFMPEG)
    start_process(publish_command[:-1] + ["-map", "0", publish_command[-1]])
    node = cluster.get_node("cgk")
    expected_checksums = decode_video(source, RECENT_FFMPEG)
    for url in (f"{node['http_url']}/live/show.flv", f"{node['rtmp_url']}/live/show"):
        command = [RECENT_FFMPEG, *build_decode_command(url, "-map", "0", "-t", "3")[1:]]
        output = subprocess.check_output(command, text=True, timeout=60)
        tracks = sorted((parse_checksums(output, index) for index in range(3)), key=len)
        assert len(tracks[0]) == 0 and len(tracks[1]) >= 50 and len(tracks[2]) >= 100
        assert_is_contiguous_part(tracks[1], expected_checksums)
    assert read_metrics(cluster.get_node("lon")["admin_url"])["edge_skipped_messages_total"] > 100


@needs_recent_ffmpeg
def test_ffmpeg_publishes_over_whip(start_cluster, start_process, wait_until, tmp_path):
    source = encode_file(
        tmp_path / "source.mkv",
        f"{VIDEO_INPUT} -f lavfi -i sine -t 6 {H264} -bf 0 -g 25 -c:a libopus -ac 2",
    )
    cluster = start_cluster("small")
    viewer = FlvViewer(cluster, "cgk", "show")
    publisher = start_process(
        [RECENT_FFMPEG, *FFMPEG[1:], "-re", "-i", source, "-c", "copy", "-f", "whip"]
        + ["-authorization", cluster.create_token("show")]
        + [f"{cluster.get_node('lon')['http_url']}/live/show/whip"],
    )
    viewer.read_video_frames(75)
    checksums = viewer.decode_received_video(tmp_path, RECENT_FFMPEG)
    assert len(checksums) == 75 and set(checksums) <= set(decode_video(source))
    assert publisher.wait(timeout=30) == 0
    admin_url = cluster.get_node("lon")["admin_url"]
    wait_until(lambda: read_metrics(admin_url)["edge_publishers"] == 0, timeout_s=10)


@needs_recent_ffmpeg
def test_whip_delete_follows_media_that_waits_in_paused_relay(
    start_relay, start_process, wait_until, tmp_path
):
    # Small slices make more datagrams than the relay reads at once.
    source = encode_file(
        tmp_path / "source.mkv",
        f"{VIDEO_INPUT} -t 3 {H264} -bf 0 -g 25 -x264-params slice-max-size=200",
    )
    relay = start_relay("auth.anonymous_replay=true")
    url = relay.get_http_url()
    with urllib.request.urlopen(f"{url}/live/show.flv", timeout=30) as viewer:
        start_process(
            [RECENT_FFMPEG, *FFMPEG[1:], "-re", "-i", source, "-c", "copy", "-f", "whip"]
            + ["-authorization", relay.create_token("show"), f"{url}/live/show/whip"],
        )
        viewer.read(1)
        time.sleep(1)
        relay.process.send_signal(signal.SIGSTOP)
        time.sleep(2.5)
        relay.process.send_signal(signal.SIGCONT)
        assert b"onBroadcastEnd" in viewer.read()
    expected_checksums = decode_video(source)
    wait_until(lambda: decode_video(f"{url}/replay/show/index.m3u8") == expected_checksums)


def encode_rtmp_message(message_type, body):
    """Return one chunk; the body must not exceed the default chunk size of 128 bytes."""
    return b"\x03\0\0\0" + len(body).to_bytes(3, "big") + bytes([message_type, 1, 0, 0, 0]) + body


def encode_amf_string(text):
    return struct.pack(">BH", 2, len(text)) + text.encode()


def encode_rtmp_command(name, arguments):
    return encode_rtmp_message(20, encode_amf_string(name) + struct.pack(">Bd", 0, 0) + arguments)


async def open_connection(url):
    address = urllib.parse.urlsplit(url)
    return await asyncio.open_connection(address.hostname, address.port)


async def relay_one_frame(stream, ingest_node, egress_node):
    """Publish MP3 frames until a viewer has one; then both disconnect without unpublishing."""
    viewer_reader, viewer_writer = await open_connection(egress_node["http_url"])
    viewer_writer.write(f"GET /live/{stream}.flv HTTP/1.0\r\n\r\n".encode())
    reader, writer = await open_connection(ingest_node["rtmp_url"])
    properties = b"\x03\0\x03app" + encode_amf_string("live") + b"\0\0\x09"
    writer.write(b"\x03" + bytes(2 * 1536) + encode_rtmp_command("connect", properties))
    writer.write(encode_rtmp_command("publish", b"\x05" + encode_amf_string(stream)))
    await reader.readuntil(b"NetStream.Publish.Start")
    first_frame = asyncio.ensure_future(viewer_reader.readuntil(b"payload"))
    timestamp_ms = 0
    while not first_frame.done():
        message = encode_rtmp_message(8, b"\x2fpayload")
        writer.write(message[:1] + timestamp_ms.to_bytes(3, "big") + message[4:])
        timestamp_ms += 500
        await asyncio.wait([first_frame], timeout=0.5)
    first_frame.result()
    writer.close()
    viewer_writer.close()


def test_tables_return_to_baseline_after_short_lived_streams(
    dedicated_cores, start_cluster, wait_until
):
    stream_count, concurrency = 10_000, 400
    settings = ["--set", "auth.anonymous_publish=true", "--set", "record.enabled=false"]
    cluster = start_cluster("small", *settings)
    nodes = cluster.list_nodes()
    baselines = [read_metrics(node["admin_url"]) for node in nodes]

    async def relay_streams(first_index):
        for index in range(first_index, stream_count, concurrency):
            pair = cluster_pairs[index % len(cluster_pairs)]
            await asyncio.wait_for(relay_one_frame(f"europe.{index}", *pair), timeout=60)

    async def relay_all_streams():
        await asyncio.gather(*map(relay_streams, range(concurrency)))

    cluster_pairs = [(cluster.get_node("lon"), node) for node in nodes]
    asyncio.run(relay_all_streams())

    tables = ["directory_entries", "edge_connections", "edge_publishers", "edge_streams"]
    tables += ["edge_viewers", "egress_streams", "ingest_streams", "session_requests"]
    for node, baseline in zip(nodes, baselines):
        for table in tables:
            wait_until(
                lambda: read_metrics(node["admin_url"])[table] == baseline[table],
                timeout_s=60,
                description=f"{table} at {node['site']} returns to {baseline[table]}",
            )
        metrics = read_metrics(node["admin_url"])
        assert metrics.keys() == baseline.keys()
        assert sum(v for k, v in metrics.items() if "registrar_entries" in k) <= stream_count
