"""`GET /live/STREAM/keyframe.mp4`."""

import time
import urllib.request

import pytest
from control_client import ControlClient
from http_tools import fetch_status, fetch_url, read_metrics
from media_tools import FFMPEG, decode_track, encode_file
from scripted_broadcast import FRAME_RATE, ScriptedPublisher, encode_packets
from test_overdue_frames import pause_process

STREAM = "europe.show"
KEYFRAME_INTERVAL = 60


def test_preview_at_another_site_is_the_latest_keyframe(
    start_cluster, start_process, browser, wait_until, tmp_path
):
    clip = encode_file(
        tmp_path / "clip.flv",
        "-f lavfi -i testsrc2=size=320x180:rate=15 -f lavfi -i sine -t 60 -pix_fmt yuv420p -c:a aac"
        f" -c:v libx264 -preset veryfast -bf 2 -g {KEYFRAME_INTERVAL} -sc_threshold 0",
    )
    keyframes = decode_track(clip, "v")[::KEYFRAME_INTERVAL]
    cluster = start_cluster("small")
    edge = cluster.get_node("cgk")
    url = f"{edge['http_url']}/live/{STREAM}/keyframe.mp4"
    assert fetch_url(url) == (404, b"the stream is not live\n")
    publish_url = cluster.create_publish_url("lon", STREAM)
    start_process([*FFMPEG, "-re", "-i", clip, "-c", "copy", "-f", "flv", publish_url])

    def find_keyframe_index():
        (checksum,) = decode_track(url, "v")
        return keyframes.index(checksum)

    wait_until(lambda: fetch_status(url) == 200)
    first_index = find_keyframe_index()
    wait_until(lambda: find_keyframe_index() > first_index)

    browser.get(edge["http_url"])
    script = """
        const video = Object.assign(document.createElement("video"), { src: arguments[0] });
        video.onloadeddata = video.onerror = () => arguments[1](video.videoWidth);
    """
    assert browser.execute_async_script(script, url) == 320

    ControlClient(edge["admin_url"]).call_operation("POST", f"/v1/streams/{STREAM}/stop")
    wait_until(lambda: fetch_status(url) == 404, timeout_s=2)
    wait_until(lambda: read_metrics(edge["admin_url"])["edge_viewers"] == 0)


@pytest.mark.parametrize("audio_duration_s", [0, 25])
def test_preview_of_a_still_picture_is_its_last_keyframe(start_cluster, tmp_path, audio_duration_s):
    """25 s of audio exceed the frame limit of a group of pictures."""
    clip = tmp_path / "clip.mp4"
    packets = encode_packets(clip, 25, options="-bf 0")
    end_times_s = {"video": 3, "audio": audio_duration_s}
    cluster = start_cluster("small")
    with ScriptedPublisher(cluster, "lon", STREAM) as publisher:
        publisher.send_packets([p for p in packets if p.decode_time_s < end_times_s[p.track]])
        time.sleep(1)
        for site in ("lon", "cgk"):
            url = f"{cluster.get_node(site)['http_url']}/live/{STREAM}/keyframe.mp4"
            assert decode_track(url, "v") == [decode_track(clip, "v")[2 * FRAME_RATE]], site


def test_preview_is_the_keyframe_that_its_edge_has_missed(start_cluster, tmp_path):
    clip = tmp_path / "clip.mp4"
    packets = encode_packets(clip, 3, options="-bf 0")
    first, second = (p for p in packets if p.track == "video" and p.is_keyframe)
    cluster = start_cluster("small")
    edge = cluster.get_node("cgk")
    url = f"{edge['http_url']}/live/{STREAM}"
    with urllib.request.urlopen(f"{url}.flv", timeout=20):
        with ScriptedPublisher(cluster, "lon", STREAM) as publisher:
            time.sleep(1)
            publisher.send_packets([first])
            time.sleep(1)
            with pause_process(edge["pid"]):
                publisher.send_packets([second])
                time.sleep(1)
            time.sleep(1)
            checksums = decode_track(f"{url}/keyframe.mp4", "v")
    assert checksums == [decode_track(clip, "v")[2 * FRAME_RATE]]


@pytest.mark.parametrize(
    "source, expected_status", [("sine -c:a aac", 404), ("testsrc -c:v libx264 -g 15", 200)]
)
def test_preview_needs_a_play_token_and_video(
    start_relay, start_process, wait_until, source, expected_status
):
    relay = start_relay("auth.anonymous_play=false")
    command = [*FFMPEG, "-re", "-f", "lavfi", "-i", *source.split(), "-f", "flv"]
    start_process([*command, relay.create_publish_url(STREAM)])
    url = f"{relay.get_http_url()}/live/{STREAM}/keyframe.mp4"
    assert fetch_status(url) == 403
    url += f"?token={relay.create_token(STREAM, 'play')}"
    wait_until(lambda: b"not live" not in fetch_url(url)[1])
    assert fetch_status(url) == expected_status
