"""Publishes and plays real H.264 and AAC with ffmpeg against running clusters."""

import signal
import subprocess
import time
import urllib.request

import pytest
from media_tools import (
    FFMPEG,
    FRAME_RATE,
    FlvViewer,
    assert_is_contiguous_part,
    build_decode_command,
    decode_video,
    encode_clip,
    parse_checksums,
)
from paced_publishers import FLV_HEADER_BYTES, read_tags


@pytest.fixture(scope="module")
def clips(tmp_path_factory):
    directory = tmp_path_factory.mktemp("clips")
    return (
        encode_clip(directory / "first.flv", "testsrc2", "320x180"),
        encode_clip(directory / "second.flv", "testsrc", "160x90"),
    )


@pytest.fixture
def start_publisher(start_process):
    def start(cluster, site, stream, clip, token=None):
        token = token or cluster.create_token(stream)
        url = f"{cluster.get_node(site)['rtmp_url']}/live/{stream}?token={token}"
        return start_process(
            FFMPEG + ["-re", "-i", clip, "-c", "copy", "-f", "flv", url],
            stderr=subprocess.PIPE,
            text=True,
        )

    return start


def test_media_from_cgk_decodes_at_gru(start_cluster, start_process, start_publisher, clips):
    cluster = start_cluster("steady")
    stream = "southeast-asia.show"
    node = cluster.get_node("gru")
    viewers = [
        start_process(
            build_decode_command(url, "-t", "6"),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        for url in (f"{node['http_url']}/live/{stream}.flv", f"{node['rtmp_url']}/live/{stream}")
    ]
    expected_checksums = decode_video(clips[0])
    start_publisher(cluster, "cgk", stream, clips[0])
    for viewer in viewers:
        output, errors = viewer.communicate(timeout=60)
        assert (viewer.returncode, errors) == (0, "")
        checksums = parse_checksums(output)
        assert len(checksums) >= 5 * FRAME_RATE
        assert_is_contiguous_part(checksums, expected_checksums)
        assert len(parse_checksums(output, stream_index=1)) >= 200


@pytest.mark.parametrize("old_state", ["sending", "frozen", "edge_paused"])
def test_new_publisher_takes_over(start_cluster, start_publisher, clips, tmp_path, old_state):
    cluster = start_cluster("small")
    stream = "europe.show"
    viewer = FlvViewer(cluster, "cgk", stream)
    old_publisher = start_publisher(cluster, "sin", stream, clips[0])
    viewer.read_video_frames(FRAME_RATE)

    if old_state == "frozen":
        old_publisher.send_signal(signal.SIGSTOP)
    elif old_state == "edge_paused":
        cluster.apply_fault(type="pause_site", site="sin", duration_s=4)
    new_publisher = start_publisher(cluster, "fra", stream, clips[1])
    viewer.read_until_second_configuration()
    switch_index = len(viewer.video_timestamps_ms)
    old_publisher.send_signal(signal.SIGCONT)
    viewer.read_video_frames(5 * FRAME_RATE)

    assert "a newer session" in old_publisher.communicate(timeout=30)[1]
    assert new_publisher.poll() is None
    assert len(viewer.video_records) == 2
    assert viewer.video_timestamps_ms == sorted(set(viewer.video_timestamps_ms))
    new_checksums = viewer.decode_received_video(tmp_path)[switch_index:]
    assert len(new_checksums) == 5 * FRAME_RATE
    assert set(new_checksums) <= set(decode_video(clips[1]))


def test_wrong_token_leaves_live_stream_alone(start_cluster, start_publisher, clips):
    cluster = start_cluster("small")
    stream = "europe.show"
    viewer = FlvViewer(cluster, "lon", stream)
    publisher = start_publisher(cluster, "fra", stream, clips[0])
    viewer.read_video_frames(1)
    token = cluster.create_token("europe.other")
    rejected_publisher = start_publisher(cluster, "lon", stream, clips[1], token)
    viewer.read_video_frames(3 * FRAME_RATE)
    assert "Server error" in rejected_publisher.communicate(timeout=30)[1]
    assert publisher.poll() is None
    assert len(viewer.video_records) == 1
    assert b"onGap" not in viewer.data


def test_disconnect_after_a_silence_is_a_gap_of_unknown_length(start_relay, start_process, clips):
    stream = "europe.show"
    relay = start_relay()
    url = f"rtmp://{relay.get_address('RTMP')}/live/{stream}?token={relay.create_token(stream)}"
    with urllib.request.urlopen(f"{relay.get_http_url()}/live/{stream}.flv", timeout=40) as viewer:
        publisher = start_process(FFMPEG + ["-re", "-i", clips[0], "-c", "copy", "-f", "flv", url])
        viewer.read(FLV_HEADER_BYTES)
        tags = read_tags(viewer)
        next(tag for tag in tags if tag.is_keyframe())
        publisher.send_signal(signal.SIGSTOP)
        # Longer than the frame deadline.
        time.sleep(1)
        publisher.kill()
        assert any(b"onGap" in tag.body and b"first" not in tag.body for tag in tags)
