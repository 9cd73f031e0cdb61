"""What a viewer is told of the frames around the start and the end of a session."""

import dataclasses
import itertools
import pathlib
import time
import urllib.request
from typing import Any, BinaryIO, Iterator

import pytest
from control_client import ControlClient
from paced_publishers import FLV_HEADER_BYTES, RtmpPublisher, Tag, read_tags
from test_flv_viewers import encode_tags
from test_overdue_frames import pause_process

STREAM = "europe.show"


def read_events(viewer: BinaryIO) -> Iterator[str]:
    """Yield the keyframes, the gaps of unknown length and the ends of an HTTP-FLV stream."""
    viewer.read(FLV_HEADER_BYTES)
    for tag in read_tags(viewer):
        if tag.is_keyframe():
            yield "keyframe"
        elif b"onGap" in tag.body and b"first" not in tag.body:
            yield "unknown gap"
        elif b"onBroadcastEnd" in tag.body:
            yield "end"


def delay_tags(tags: list[Tag], delay_ms: int) -> list[Tag]:
    return [dataclasses.replace(tag, time_ms=tag.time_ms + delay_ms) for tag in tags]


def publish_broadcast(url: str, tags: list[Tag]) -> None:
    with RtmpPublisher(url) as publisher:
        publisher.send_tags(tags)


@pytest.mark.parametrize("cause", ["end", "disconnect", "takeover", "stop"])
def test_only_a_session_that_its_publisher_ends_has_no_unknown_gap(
    start_relay: Any, tmp_path: pathlib.Path, cause: str
) -> None:
    tags = encode_tags(tmp_path / "source.flv", "160x90")
    relay = start_relay()
    url = relay.create_publish_url(STREAM)
    with urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=20) as viewer:
        if cause == "end":
            publish_broadcast(url, tags)
        else:
            publisher = RtmpPublisher(url)
            publisher.send_tags(tags)
        if cause == "disconnect":
            publisher.socket.close()
        elif cause == "stop":
            client = ControlClient(relay.get_http_url("admin"))
            client.call_operation("POST", f"/v1/streams/{STREAM}/stop")
        publish_broadcast(url, tags)
        expected_events = ["keyframe", *["unknown gap"] * (cause != "end"), "keyframe"]
        events = (event for event in read_events(viewer) if event != "end")
        assert list(itertools.islice(events, len(expected_events))) == expected_events


@pytest.mark.parametrize("missed_count", [0, 1])
def test_broadcast_during_a_pause_of_the_edge_is_a_gap(
    start_cluster: Any, tmp_path: pathlib.Path, missed_count: int
) -> None:
    tags = encode_tags(tmp_path / "source.flv", "160x90")
    cluster = start_cluster("small")
    url, edge = cluster.create_publish_url("cgk", STREAM), cluster.get_node("lon")
    with urllib.request.urlopen(f"{edge['http_url']}/live/{STREAM}.flv", timeout=20) as viewer:
        events = read_events(viewer)
        time.sleep(1)
        publish_broadcast(url, tags)
        assert [next(events), next(events)] == ["keyframe", "end"]
        with pause_process(edge["pid"]):
            # The other sites stop sending to the edge, so its sockets keep nothing of these.
            time.sleep(1)
            for _ in range(missed_count):
                publish_broadcast(url, tags[:8])
            publisher = RtmpPublisher(url)
        with publisher:
            time.sleep(1)
            publisher.send_tags(tags)
        expected_events = [*["unknown gap"] * missed_count, "keyframe", "end"]
        assert list(itertools.islice(events, len(expected_events))) == expected_events


@pytest.mark.parametrize("misses_everything", [False, True])
def test_loss_before_the_first_frame_is_a_gap(
    start_cluster: Any, tmp_path: pathlib.Path, misses_everything: bool
) -> None:
    tags = encode_tags(tmp_path / "source.flv", "160x90")
    cluster = start_cluster("small")
    url, edge = cluster.create_publish_url("cgk", STREAM), cluster.get_node("lon")
    with urllib.request.urlopen(f"{edge['http_url']}/live/{STREAM}.flv", timeout=20) as viewer:
        with RtmpPublisher(url) as publisher:
            time.sleep(1)
            with pause_process(edge["pid"]):
                publisher.send_tags(tags)
                time.sleep(0.5)
            time.sleep(1)
            if not misses_everything:
                publisher.send_tags(delay_tags(tags, 2500))
        expected_events = ["unknown gap", "end" if misses_everything else "keyframe"]
        assert list(itertools.islice(read_events(viewer), 2)) == expected_events


def test_frames_that_wait_for_a_second_track_keep_their_deadline(
    start_relay: Any, tmp_path: pathlib.Path
) -> None:
    tags = encode_tags(tmp_path / "source.flv", "160x90")
    relay = start_relay()
    with urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=20) as viewer:
        with RtmpPublisher(relay.create_publish_url(STREAM)) as publisher:
            publisher.send_tags(tags[:5])
            time.sleep(0.05)
            with pause_process(relay.process.pid):
                time.sleep(1)
            time.sleep(0.3)
            publisher.send_tags(delay_tags(tags, 1500))
        viewer.read(FLV_HEADER_BYTES)
        first_tag = next(tag for tag in read_tags(viewer) if tag.is_frame() or b"onGap" in tag.body)
        assert b"onGap" in first_tag.body
        first_frame = next(tag for tag in read_tags(viewer) if tag.is_frame())
    assert first_frame.is_keyframe() and first_frame.time_ms >= 1000
