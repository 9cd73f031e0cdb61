"""A viewer's edge fails during an RTMP takeover, so it misses the new session's only keyframe."""

import contextlib
import re
import signal
import time

import pytest
from display_probe import DisplayProbe, encode_marked_clip, publish_clip
from media_tools import FlvViewer

STREAM = "southeast-asia.host"
# These frames span more than the deadline.
MISSED_FRAME_COUNT = 24
# A delayed ffmpeg sends them in a burst, so the keyframe's age needs its own bound.
MIN_KEYFRAME_AGE_S = 0.7
# The frames of lower index have expired when the viewer reconnects.
MIN_LIVE_FRAME_INDEX = 5

# Keeps the page from subscribing at another edge until resumeSending() is called.
PAUSE_SENDING_SCRIPT = """
const send = WebSocket.prototype.send;
const pendingSends = [];
WebSocket.prototype.send = function (message) {
  pendingSends.push(() => this.readyState === this.OPEN && send.call(this, message));
};
window.resumeSending = () => {
  WebSocket.prototype.send = send;
  pendingSends.forEach((sendMessage) => sendMessage());
};
"""


@pytest.fixture
def old_clip(tmp_path):
    return encode_marked_clip(tmp_path / "old.flv", 40, 256, 144, "-g 15 -profile:v baseline")


def encode_single_keyframe_clip(directory, b_frame_count):
    return encode_marked_clip(directory / "new.flv", 30, 192, 108, f"-g 1000 -bf {b_frame_count}")


@contextlib.contextmanager
def kill_edge_and_take_over(cluster, clip):
    """Kill lon, and enter the context when sin has ingested MISSED_FRAME_COUNT frames of `clip`."""
    ingest_viewer = FlvViewer(cluster, "sin", STREAM)
    ingest_viewer.read_video_frames(1)
    cluster.apply_fault(type="kill_site", site="lon")
    with publish_clip(clip, cluster.create_publish_url("sin", STREAM)):
        ingest_viewer.read_until_second_configuration()
        end_time = time.monotonic() + MIN_KEYFRAME_AGE_S
        ingest_viewer.read_video_frames(MISSED_FRAME_COUNT)
        time.sleep(max(0, end_time - time.monotonic()))
        yield


def test_watch_gets_decodable_frame_of_new_session(
    start_cluster, start_process, zephyr_binary, old_clip, wait_until, tmp_path
):
    new_clip = encode_single_keyframe_clip(tmp_path, b_frame_count=2)
    cluster = start_cluster("small")
    edges = [f"--edge={cluster.get_node(site)['native_address']}" for site in ("lon", "fra")]
    log_path = tmp_path / "watch.log"
    with log_path.open("w") as log:
        viewer = start_process([zephyr_binary, "watch", STREAM, *edges], stderr=log)
    with publish_clip(old_clip, cluster.create_publish_url("cgk", STREAM)):
        wait_until(lambda: "first picture" in log_path.read_text())
        viewer.send_signal(signal.SIGSTOP)
        with kill_edge_and_take_over(cluster, new_clip):
            viewer.send_signal(signal.SIGCONT)
            pattern = r"picture of a new session after (\d+) decode-only frames"
            match = wait_until(lambda: re.search(pattern, log_path.read_text()))
    assert int(match[1]) >= MIN_LIVE_FRAME_INDEX


@pytest.mark.parametrize("b_frame_count, query", [(0, ""), (2, "fast_start=0")])
def test_player_presents_new_session_without_its_expired_frames(
    start_cluster, browser, old_clip, wait_until, tmp_path, b_frame_count, query
):
    new_clip = encode_single_keyframe_clip(tmp_path, b_frame_count)
    cluster = start_cluster("small")
    browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}?{query}")
    probe = DisplayProbe(browser)
    with publish_clip(old_clip, cluster.create_publish_url("cgk", STREAM)):
        wait_until(probe.list_pictures)
        browser.execute_script(PAUSE_SENDING_SCRIPT)
        with kill_edge_and_take_over(cluster, new_clip):
            old_picture_count = len(probe.list_pictures())
            browser.execute_script("resumeSending()")
            wait_until(lambda: len(probe.list_pictures()) >= old_picture_count + 5)
    indexes = [index for index, _ in probe.list_pictures()[old_picture_count:]]
    assert indexes == sorted(indexes)
    assert indexes[0] >= MIN_LIVE_FRAME_INDEX
    assert browser.read_texts(".warning") == [""]
