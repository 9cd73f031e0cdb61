"""Swipes through the feed page in Chromium, and reads the pixels that it displays."""

import contextlib

import pytest
from display_probe import publish_clip
from http_tools import read_metrics
from media_tools import FlvViewer, encode_file
from selenium.webdriver import ActionChains, Keys

COLORS = ["red", "lime", "blue"]
STREAMS = [f"southeast-asia.{color}" for color in COLORS]

# Returns the color of the canvas at the center of the viewport, if it has a picture.
READ_COLOR_SCRIPT = """
const canvas = document.elementFromPoint(innerWidth / 2, innerHeight / 2);
const context = new OffscreenCanvas(1, 1).getContext("2d");
if (canvas instanceof HTMLCanvasElement) context.drawImage(canvas, 0, 0, 1, 1);
const index = context.getImageData(0, 0, 1, 1).data.slice(0, 3).findIndex((value) => value > 200);
return arguments[0][index];
"""

COUNT_SOCKETS_SCRIPT = """
window.socketCount = 0;
window.WebSocket = class extends WebSocket {
  constructor(...parameters) {
    super(...parameters);
    window.socketCount += 1;
  }
};
"""


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """Each stream has one color and only one keyframe, which is past its deadline."""
    cluster = start_cluster("small")
    with contextlib.ExitStack() as stack:
        for color, stream in zip(COLORS, STREAMS):
            clip = encode_file(
                tmp_path / f"{color}.flv",
                f"-f lavfi -i color={color}:s=160x90:r=15 -t 60 -c:v libx264 -pix_fmt yuv420p"
                " -tune zerolatency -g 1000",
            )
            viewer = FlvViewer(cluster, "sin", stream)
            stack.enter_context(publish_clip(clip, cluster.create_publish_url("sin", stream)))
            viewer.read_video_frames(10)
        yield cluster


def test_swipes_to_streams_in_the_middle_of_their_groups_of_pictures(cluster, browser, wait_until):
    node = cluster.get_node("lon")

    def wait_for_color(color):
        wait_until(lambda: browser.execute_script(READ_COLOR_SCRIPT, COLORS) == color)

    def wait_for_viewer_count(count):
        wait_until(lambda: read_metrics(node["admin_url"])["edge_viewers"] == count)

    browser.get(f"{node['http_url']}/feed?streams={','.join(STREAMS)}")
    wait_for_color("red")
    browser.execute_script(COUNT_SOCKETS_SCRIPT)
    feed = browser.select_element("#feed")

    ActionChains(browser).click_and_hold(feed).move_by_offset(0, -30).perform()
    wait_for_viewer_count(2)
    ActionChains(browser).release().perform()
    wait_for_viewer_count(1)
    assert browser.execute_script(READ_COLOR_SCRIPT, COLORS) == "red"

    ActionChains(browser).click_and_hold(feed).move_by_offset(0, -150).perform()
    wait_for_viewer_count(2)
    ActionChains(browser).release().perform()
    wait_for_color("lime")

    ActionChains(browser).send_keys(Keys.ARROW_DOWN).perform()
    wait_for_color("blue")
    browser.select_element("#previous").click()
    wait_for_color("lime")
    wait_for_viewer_count(1)
    assert browser.read_texts(".current h2") == [STREAMS[1]]
    # A page that reconnected for each stream would have opened four.
    assert browser.execute_script("return socketCount") < 4


def test_names_the_missing_query_parameter(start_relay, browser):
    browser.get(f"{start_relay().get_http_url()}/feed")
    assert "expected /feed?streams=NAME,NAME" in browser.read_texts("#notice")[0]
