"""HTTP-FLV viewers at the discontinuities of a broadcast."""

import dataclasses
import itertools
import subprocess
import time
import urllib.request

import pytest
from known_issue import check_promise, expect_known_issue
from media_tools import FFMPEG, encode_file
from paced_publishers import (
    AUDIO,
    FLV_HEADER_BYTES,
    VIDEO,
    RtmpPublisher,
    list_frame_times_ms,
    load_tags,
    read_tags,
)


def encode_tags(path, size):
    """Return 1 s of video with one keyframe."""
    options = f"-f lavfi -i testsrc2=s={size}:r=25 -t 1 -c:v libx264 -tune zerolatency"
    return load_tags(encode_file(path, options))


def open_viewer(relay):
    return urllib.request.urlopen(f"{relay.get_http_url()}/live/show.flv", timeout=20)


def open_publisher(relay):
    address = relay.get_address("RTMP")
    return RtmpPublisher(f"rtmp://{address}/live/show?token={relay.create_token('show')}")


def test_keyframe_with_new_record_follows_last_picture_without_interval(start_relay, tmp_path):
    sessions = [encode_tags(tmp_path / f"{size}.flv", size) for size in ("160x90", "90x160")]
    relay = start_relay()
    with open_viewer(relay) as viewer:
        for tags in sessions:
            with open_publisher(relay) as publisher:
                publisher.send_tags(tags)
        viewer.read(FLV_HEADER_BYTES)
        times_ms = []
        for tag in read_tags(viewer):
            times_ms += list_frame_times_ms([tag], VIDEO)
            if tag.is_keyframe() and len(times_ms) > 1:
                break
    assert times_ms[-3:] == [920, 960, 1000]


def test_viewer_that_joins_after_last_keyframe_gets_end_of_broadcast(start_relay, tmp_path):
    tags = encode_tags(tmp_path / "source.flv", "160x90")
    relay = start_relay()
    with open_publisher(relay) as publisher:
        publisher.send_tags(tags[:-10])
        time.sleep(0.5)
        viewer = open_viewer(relay)
        publisher.send_tags([dataclasses.replace(t, time_ms=t.time_ms + 500) for t in tags[-10:]])
    with viewer:
        data = viewer.read()
    assert data.startswith(b"FLV") and b"onBroadcastEnd" in data


def encode_jump(path, jump_s):
    """Write 2 s of video with B-frames, whose timestamps jump after 1 s."""
    options = (
        f"-t 2 -f lavfi -i testsrc2=s=160x90:r=25 -vf setpts=PTS+trunc(T)*{jump_s}/TB"
        " -fps_mode passthrough -c:v libx264"
    )
    return encode_file(path, options)


@pytest.mark.parametrize(
    "delay_s",
    [0, pytest.param(0.5, marks=pytest.mark.xfail(strict=True, reason="starts like a pause"))],
)
def test_timestamp_jump_is_removed_from_presentation_times_of_b_frames(
    start_relay, tmp_path, delay_s
):
    tags = load_tags(encode_jump(tmp_path / "source.flv", 10))
    relay = start_relay()
    with open_viewer(relay) as viewer:
        with open_publisher(relay) as publisher:
            publisher.send_tags([tag for tag in tags if tag.time_ms < 10_000])
            time.sleep(delay_s)
            publisher.send_tags([tag for tag in tags if tag.time_ms >= 10_000])
        viewer.read(FLV_HEADER_BYTES)
        frames = [tag for tag in read_tags(viewer) if tag.kind == VIDEO and tag.is_frame()]
    assert max(tag.time_ms + int.from_bytes(tag.body[2:5], "big") for tag in frames) < 5000


@expect_known_issue("a variable frame rate has similar timestamps")
def test_replay_removes_timestamp_jump_that_outlasts_the_hold(
    zephyr_binary, start_relay, wait_until, tmp_path
):
    tags = load_tags(encode_jump(tmp_path / "source.flv", 10))
    relay = start_relay()
    with open_publisher(relay) as publisher:
        publisher.send_tags([tag for tag in tags if tag.time_ms < 10_000])
        time.sleep(0.5)
        publisher.send_tags([tag for tag in tags if tag.time_ms >= 10_000])
    path = tmp_path / "replay.flv"
    command = [zephyr_binary, "replay", "show", "-o", path, "--edge", relay.get_address("native")]
    command += ["--token", relay.create_token("show", "replay")]

    def replay_all_frames():
        if subprocess.run(command, timeout=60).returncode != 0:
            return None
        frames = [tag for tag in load_tags(path) if tag.kind == VIDEO and tag.is_frame()]
        return len(frames) == 50 and frames

    frames = wait_until(replay_all_frames)
    last_time_ms = max(tag.time_ms + int.from_bytes(tag.body[2:5], "big") for tag in frames)
    check_promise(last_time_ms < 5000, f"a picture is presented at {last_time_ms} ms")


@pytest.mark.parametrize("is_pipe", [False, True])
def test_publish_command_removes_timestamp_jump_from_b_frames(
    zephyr_binary, start_relay, tmp_path, is_pipe
):
    path = encode_jump(tmp_path / "source.flv", 100)
    relay = start_relay()
    command = [zephyr_binary, "publish", "show", "-" if is_pipe else path, "--no-record"]
    command += ["--edge", relay.get_address("native"), "--token", relay.create_token("show")]
    with open_viewer(relay) as viewer:
        subprocess.run(command, input=path.read_bytes(), check=True, timeout=60)
        viewer.read(FLV_HEADER_BYTES)
        frames = [tag for tag in read_tags(viewer) if tag.kind == VIDEO and tag.is_frame()]
    assert max(tag.time_ms + int.from_bytes(tag.body[2:5], "big") for tag in frames) < 5000


@pytest.fixture
def opus_relay(start_relay, start_process):
    """Return a relay at which H.264 and Opus are published."""
    relay = start_relay()
    options = (
        "-re -f lavfi -i testsrc2=s=160x90:r=25 -re -f lavfi -i sine -c:v libx264 -g 10"
        " -tune zerolatency -c:a libopus -pes_payload_size 0 -f mpegts -srt_streamid"
        f" live/show?token={relay.create_token('show')} srt://{relay.get_address('SRT')}"
    )
    start_process(FFMPEG + options.split())
    return relay


@pytest.mark.parametrize(
    "protocol",
    ["http", pytest.param("rtmp", marks=pytest.mark.xfail(strict=True, reason="no User-Agent"))],
)
def test_older_ffmpeg_plays_video_beside_opus(opus_relay, protocol):
    url = {
        "http": f"{opus_relay.get_http_url()}/live/show.flv",
        "rtmp": f"rtmp://{opus_relay.get_address('RTMP')}/live/show",
    }[protocol]
    command = FFMPEG + ["-i", url, "-an", "-frames", "10", "-f", "framecrc", "-"]
    assert subprocess.check_output(command, timeout=15).count(b"\n0,") == 10


@pytest.mark.parametrize(
    "user_agent, expects_audio",
    [("GStreamer souphttpsrc 1.22.0 libsoup/3.2.2", False), ("Lavf/62.3.100", True)],
)
def test_opus_is_omitted_only_for_players_without_it(opus_relay, user_agent, expects_audio):
    url = f"{opus_relay.get_http_url()}/live/show.flv"
    request = urllib.request.Request(url, headers={"User-Agent": user_agent})
    with urllib.request.urlopen(request, timeout=20) as viewer:
        assert viewer.read(FLV_HEADER_BYTES)[4] == (5 if expects_audio else 1)
        kinds = {tag.kind for tag in itertools.islice(read_tags(viewer), 20)}
    assert VIDEO in kinds and (AUDIO in kinds) == expects_audio
