"""HTTP-FLV viewers at the discontinuities of a broadcast."""

import dataclasses
import time
import urllib.request

import pytest
from media_tools import encode_file
from paced_publishers import (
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


@pytest.mark.xfail(strict=True, reason="reordered frames keep the jump in their composition offset")
def test_timestamp_jump_is_removed_from_presentation_times_of_b_frames(start_relay, tmp_path):
    options = (
        "-t 2 -f lavfi -i testsrc2=s=160x90:r=25 -vf setpts=PTS+trunc(T)*10/TB"
        " -fps_mode passthrough -c:v libx264"
    )
    tags = load_tags(encode_file(tmp_path / "source.flv", options))
    relay = start_relay()
    with open_viewer(relay) as viewer:
        with open_publisher(relay) as publisher:
            publisher.send_tags([tag for tag in tags if tag.time_ms < 10_000])
            publisher.send_tags([tag for tag in tags if tag.time_ms >= 10_000])
        viewer.read(FLV_HEADER_BYTES)
        frames = [tag for tag in read_tags(viewer) if tag.kind == VIDEO and tag.is_frame()]
    assert max(tag.time_ms + int.from_bytes(tag.body[2:5], "big") for tag in frames) < 5000
