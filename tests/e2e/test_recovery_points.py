"""Viewers join video that has only one IDR picture: intra refresh, and open groups of pictures."""

import dataclasses
import subprocess
import threading

import pytest
from display_probe import FRAME_RATE, DisplayProbe, encode_marked_clip
from media_tools import build_decode_command, decode_video, parse_checksums
from mpegts_player import open_mpegts_player
from paced_publishers import VIDEO, RtmpPublisher, load_tags

STREAM = "show"
INTRA_REFRESH = "-intra-refresh 1 -tune zerolatency"
RECORD_ERRORS_SCRIPT = """
window.decodeErrors = [];
window.VideoDecoder = class extends VideoDecoder {
  constructor({ output, error }) {
    super({ output, error: (cause) => (decodeErrors.push(cause.message), error(cause)) });
  }
};
"""


@pytest.fixture
def start_broadcast(start_relay, tmp_path):
    """Return the relay and the clip, once the IDR picture is past its deadline."""
    stop_event = threading.Event()
    threads = []

    def publish_tags(publisher, tags):
        with publisher:
            publisher.send_tags(tags, stop_event)

    def start(video_options, marks_recovery_points=True):
        clip = encode_marked_clip(tmp_path / "clip.flv", 30, 192, 108, f"-g 15 {video_options}")
        tags = load_tags(clip)
        if not marks_recovery_points:
            tags = [clear_keyframe_flag(tag) if tag.time_ms > 200 else tag for tag in tags]
        relay = start_relay()
        publisher = RtmpPublisher(relay.create_publish_url(STREAM))
        publisher.send_tags([tag for tag in tags if tag.time_ms < 1000])
        tags = [tag for tag in tags if tag.time_ms >= 1000]
        threads.append(threading.Thread(target=publish_tags, args=[publisher, tags]))
        threads[-1].start()
        return relay, clip

    yield start
    stop_event.set()
    for thread in threads:
        thread.join()


def clear_keyframe_flag(tag):
    return dataclasses.replace(tag, body=b"\x27" + tag.body[1:]) if tag.kind == VIDEO else tag


@pytest.mark.parametrize(
    "video_options",
    [
        INTRA_REFRESH,
        f"{INTRA_REFRESH} -preset ultrafast -pix_fmt yuv444p",
        "-intra-refresh 1 -preset medium",
        "-x264-params open-gop=1 -preset medium",
    ],
)
def test_browser_player_starts_at_recovery_point(
    start_broadcast, browser, wait_until, video_options
):
    browser.execute_cdp_cmd(
        "Page.addScriptToEvaluateOnNewDocument", {"source": RECORD_ERRORS_SCRIPT}
    )
    relay, _ = start_broadcast(video_options)
    browser.get(f"{relay.get_http_url()}/live/{STREAM}")
    probe = DisplayProbe(browser)
    wait_until(lambda: len(probe.list_pictures()) >= FRAME_RATE, 20, "the player draws pictures")
    # A picture that is still partly gray has a wrong barcode.
    indexes = [index for index, _ in probe.list_pictures()]
    assert indexes == sorted(indexes) and FRAME_RATE < indexes[0] and indexes[-1] < 30 * FRAME_RATE
    assert browser.execute_script("return decodeErrors") == []


def test_mpegts_js_and_ffmpeg_start_at_recovery_point(start_broadcast, browser, wait_until):
    relay, clip = start_broadcast(INTRA_REFRESH)
    url = f"{relay.get_http_url()}/live/{STREAM}.flv"
    open_mpegts_player(browser, url)
    script = "return video.webkitDecodedFrameCount"
    wait_until(lambda: browser.execute_script(script) >= FRAME_RATE, 15, "mpegts.js decodes")
    assert browser.execute_script("return errors") == []
    output = subprocess.check_output(build_decode_command(url, "-an", "-frames:v", "30"), text=True)
    checksums = parse_checksums(output)
    assert len(checksums) == 30 and set(checksums) <= set(decode_video(clip))


def test_viewer_joins_at_recovery_point_that_the_publisher_does_not_mark(start_broadcast, tmp_path):
    relay, clip = start_broadcast(INTRA_REFRESH, marks_recovery_points=False)
    output = tmp_path / "watched.flv"
    subprocess.check_call(
        [relay.binary, "watch", "--edge", relay.get_address("native"), STREAM]
        + ["-o", output, "--duration-s", "4"],
        timeout=30,
    )
    assert len(set(decode_video(output)) & set(decode_video(clip))) >= FRAME_RATE
