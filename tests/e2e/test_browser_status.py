"""The watch and publish pages show LIVE only while video moves, and otherwise name the cause."""

import signal

import pytest

STREAM = "southeast-asia.host"
SECOND_STREAM = "europe.guest"
AUDIO_ONLY_STATUS = "Audio only: no video is arriving"

# The badge is read from the computed style, as a user sees it.
READ_STATES_SCRIPT = """
return [...document.querySelectorAll(".panel")].map((panel) => {
  const badge = getComputedStyle(panel.querySelector(".stream-name"), "::before").content;
  return (badge.includes("LIVE") ? "LIVE" : "") + panel.querySelector(".status").textContent;
});
"""

REPLACE_DECODE_SCRIPT = """
window.originalDecode ??= VideoDecoder.prototype.decode;
VideoDecoder.prototype.decode = {
  stop: () => {},
  fail: () => { throw new Error("simulated failure"); },
  work: originalDecode,
}[arguments[0]];
"""


@pytest.fixture
def publish_stream(start_process):
    """publish_stream(rtmp_url) starts ffmpeg with an H.264 profile that WHEP can play."""
    command = (
        "ffmpeg -v quiet -nostdin -re -f lavfi -i testsrc=s=160x90:r=15 -pix_fmt yuv420p"
        " -c:v libx264 -preset ultrafast -tune zerolatency -g 15 -f flv"
    )
    return lambda rtmp_url: start_process([*command.split(), rtmp_url])


@pytest.fixture
def wait_for_states(browser, wait_until):
    """wait_for_states(*prefixes) waits until each panel's badge and status have that prefix."""

    def wait(*prefixes):
        def has_states():
            states = browser.execute_script(READ_STATES_SCRIPT)
            pairs = list(zip(states, prefixes))
            return len(states) == len(prefixes) and all(a.startswith(b) for a, b in pairs)

        wait_until(has_states, description=f"the panels show {prefixes}")

    return wait


def start_camera(browser, relay):
    browser.get(f"{relay.get_http_url()}/live/{STREAM}/publish?token={relay.create_token(STREAM)}")
    browser.select_element("#toggle").click()


@pytest.mark.parametrize(
    "query, status",
    [("embed", "The publisher is silent or disconnected"), ("transport=whep", "Waiting for video")],
)
def test_silent_publisher_ends_live_in_its_own_panel(
    start_relay, browser, publish_stream, wait_for_states, query, status
):
    relay = start_relay()
    publisher = publish_stream(relay.create_publish_url(STREAM))
    publish_stream(relay.create_publish_url(SECOND_STREAM))
    browser.get(f"{relay.get_http_url()}/live/{STREAM}?battle={SECOND_STREAM}&{query}")
    wait_for_states("LIVE", "LIVE")
    publisher.send_signal(signal.SIGSTOP)
    wait_for_states(status, "LIVE")
    publisher.send_signal(signal.SIGCONT)
    wait_for_states("LIVE", "LIVE")


@pytest.mark.parametrize("transport", ["websocket", "whep"])
def test_stopped_camera_with_running_audio_is_not_live(
    start_relay, browser, wait_for_states, transport
):
    relay = start_relay()
    start_camera(browser, relay)
    wait_for_states("LIVE")
    publisher_window = browser.current_window_handle
    browser.switch_to.new_window("window")
    viewer_window = browser.current_window_handle
    browser.get(f"{relay.get_http_url()}/live/{STREAM}?transport={transport}")
    wait_for_states("LIVE")

    browser.switch_to.window(publisher_window)
    browser.execute_script("document.querySelector('video').srcObject.getVideoTracks()[0].stop()")
    wait_for_states("Not live: no video is being sent")
    browser.switch_to.window(viewer_window)
    wait_for_states(AUDIO_ONLY_STATUS)


def test_stopped_decoder_is_not_live(
    start_relay, browser, publish_stream, wait_for_states, wait_until
):
    relay = start_relay()
    publish_stream(relay.create_publish_url(STREAM))
    browser.get(f"{relay.get_http_url()}/live/{STREAM}")
    wait_for_states("LIVE")
    browser.execute_script(REPLACE_DECODE_SCRIPT, "stop")
    wait_for_states("Waiting for the video decoder")
    browser.execute_script(REPLACE_DECODE_SCRIPT, "fail")
    wait_until(lambda: "simulated failure" in browser.read_texts(".warning")[0])
    browser.execute_script(REPLACE_DECODE_SCRIPT, "work")
    wait_for_states("LIVE")
    wait_until(lambda: browser.read_texts(".warning") == [""])


def test_paused_whep_video_and_dead_edge_are_not_live(
    start_relay, browser, publish_stream, wait_for_states
):
    relay = start_relay()
    publish_stream(relay.create_publish_url(STREAM))
    browser.get(f"{relay.get_http_url()}/live/{STREAM}?transport=whep")
    wait_for_states("LIVE")
    browser.execute_script("document.querySelector('video').pause()")
    wait_for_states("Playback is paused")
    browser.execute_script("document.querySelector('video').play()")
    wait_for_states("LIVE")
    relay.process.kill()
    wait_for_states("The edge does not answer")


def test_overdue_frames_and_dead_edges_are_not_live(
    start_cluster, browser, publish_stream, wait_for_states, wait_until
):
    cluster = start_cluster("small")
    publish_stream(cluster.create_publish_url("cgk", STREAM))
    browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}?embed")
    wait_for_states("LIVE")
    cluster.apply_fault(type="kill_site", site="lon")
    wait_until(lambda: browser.select_element(".other-edge").text.startswith("Moved to edge"))
    wait_for_states("LIVE")
    # Each frame now misses its deadline, while the sites stay connected.
    for site in ("sin", "fra"):
        cluster.apply_fault(type="set_link", sites=["cgk", site], delay_ms=600)
    wait_for_states("Frames are overdue")
    for site in ("cgk", "sin", "fra"):
        cluster.apply_fault(type="kill_site", site=site)
    wait_for_states("Reconnecting")


def test_publish_page_is_not_live_while_its_edge_hangs(start_relay, browser, wait_for_states):
    relay = start_relay()
    start_camera(browser, relay)
    wait_for_states("LIVE")
    relay.process.send_signal(signal.SIGSTOP)
    wait_for_states("Not live: the edge confirms no media")
    relay.process.kill()
