"""`GET /live/STREAM/keyframe.mp4`."""

import pytest
from control_client import ControlClient
from http_tools import fetch_status, fetch_url, read_metrics
from media_tools import FFMPEG, decode_track, encode_file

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
