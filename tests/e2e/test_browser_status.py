"""The watch and publish pages show LIVE only while video moves, and otherwise name the cause."""

import signal
import subprocess
import time

import pytest
from control_client import ControlClient
from http_tools import fetch_status, read_metrics
from scenario_tools import SOURCE_DIRECTORY
from selenium.webdriver.support.select import Select
from test_token_validity import sign_token

STREAM = "southeast-asia.host"
SECOND_STREAM = "europe.guest"
STOPPED_STATUS = "A moderator has stopped the broadcast"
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

BLOCK_UDP_SCRIPT = """
const setDescription = RTCPeerConnection.prototype.setRemoteDescription;
RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }) {
  return setDescription.call(this, { type, sdp: sdp.replace(/a=candidate.*\\r\\n/g, "") });
};
"""

# The first requests for the edge list fail, as at an edge that is cut off.
FAIL_DISCOVERY_SCRIPT = """
const originalFetch = fetch;
window.failsDiscovery = true;
window.discoveryCount = 0;
window.fetch = async (url, options) => {
  const isDiscovery = String(url).includes("/v1/edges");
  if (isDiscovery && failsDiscovery) {
    return new Response("no quorum", { status: 503 });
  }
  const response = await originalFetch(url, options);
  discoveryCount += isDiscovery;
  return response;
};
"""

# A restarted edge has forgotten the session, and sends no packet that would close it.
FORGET_SESSION_SCRIPT = """
const originalFetch = fetch;
window.offerCount = 0;
window.fetch = (url, options) => {
  offerCount += options?.method === "POST";
  const isSessionRequest = String(url).includes("/whep/") && offerCount === 0;
  return isSessionRequest ? Promise.resolve(new Response("", { status: 404 }))
                          : originalFetch(url, options);
};
"""

SHORTEN_RENEWAL_SCRIPT = """
const originalSetInterval = setInterval;
window.setInterval = (callback, delayMs) =>
  originalSetInterval(callback, delayMs > 10000 ? 200 : delayMs);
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


def test_start_page_opens_watch_page_of_name_with_flv_suffix(
    start_relay, browser, publish_stream, wait_for_states, wait_until
):
    relay = start_relay()
    publish_stream(relay.create_publish_url("clip.flv"))
    browser.get(relay.get_http_url())
    browser.select_element("#stream").send_keys("clip.flv\n")
    wait_until(lambda: browser.current_url.endswith("/live/clip.flv/watch"))
    wait_for_states("LIVE")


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


def add_page_script(browser, source):
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})


def sample_panel(browser, duration_s):
    """Return each state and hint that the only panel shows within duration_s."""
    texts = set()
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        texts.update(browser.execute_script(READ_STATES_SCRIPT), browser.read_texts(".hint"))
        time.sleep(0.1)
    return texts


def test_refused_whep_player_shows_the_reason_and_is_never_live(
    start_relay, browser, wait_for_states
):
    relay = start_relay("auth.anonymous_play=false")
    browser.get(f"{relay.get_http_url()}/live/{STREAM}?transport=whep")
    assert not any("LIVE" in text for text in sample_panel(browser, 3))
    wait_for_states(f"stream {STREAM} needs a")


def test_whep_player_without_udp_does_not_deny_the_broadcast(
    start_relay, browser, publish_stream, wait_for_states
):
    relay = start_relay()
    publish_stream(relay.create_publish_url(STREAM))
    add_page_script(browser, BLOCK_UDP_SCRIPT)
    browser.get(f"{relay.get_http_url()}/live/{STREAM}?transport=whep")
    assert not any("No broadcast" in text for text in sample_panel(browser, 5))
    wait_for_states("Connecting")


def test_whep_player_replaces_a_session_that_its_edge_has_forgotten(
    start_relay, browser, publish_stream, wait_for_states, wait_until
):
    relay = start_relay()
    publisher = publish_stream(relay.create_publish_url(STREAM))
    browser.get(f"{relay.get_http_url()}/live/{STREAM}?transport=whep")
    wait_for_states("LIVE")
    browser.execute_script(FORGET_SESSION_SCRIPT)
    publisher.send_signal(signal.SIGSTOP)
    wait_until(lambda: browser.execute_script("return offerCount") > 0, timeout_s=15)


@pytest.mark.parametrize("fault", [{"type": "kill_site"}, {"type": "pause_site", "duration_s": 60}])
def test_new_player_knows_the_edges_that_the_page_has_discovered(
    start_cluster, browser, publish_stream, wait_for_states, wait_until, fault
):
    cluster = start_cluster("small")
    publish_stream(cluster.create_publish_url("cgk", STREAM))
    browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}")
    wait_for_states("LIVE")
    # The change must precede the running player's own failover.
    browser.execute_script("dispatchEvent(new Event('pagehide'))")
    cluster.apply_fault(site="lon", **fault)
    browser.select_element("#toggle-settings").click()
    Select(browser.select_element("#transport")).select_by_value("whep")
    wait_until(lambda: browser.select_element(".other-edge").text.startswith("Moved to edge"))
    wait_for_states("LIVE")


def test_whep_player_reconnects_after_its_token_has_expired(
    start_relay, browser, publish_stream, wait_for_states, wait_until, tmp_path
):
    (offset_path := tmp_path / "offset").write_text("0")
    relay = start_relay("auth.anonymous_play=false", f"clock.wall_offset_file={offset_path}")
    publisher = publish_stream(relay.create_publish_url(STREAM))
    claims = {"sub": STREAM, "scope": "play", "exp": time.time() + 60}
    token = sign_token((tmp_path / "token.key").read_bytes().strip(), claims)
    add_page_script(browser, SHORTEN_RENEWAL_SCRIPT)
    browser.get(f"{relay.get_http_url()}/live/{STREAM}?transport=whep&token={token}")
    wait_for_states("LIVE")
    # The first grant expires too, after 180 s.
    for offset_ms in (120_000, 240_000):
        offset_path.write_text(str(offset_ms))
        time.sleep(1.5)
    browser.execute_script(FORGET_SESSION_SCRIPT)
    publisher.send_signal(signal.SIGSTOP)
    wait_until(lambda: browser.execute_script("return offerCount") > 0, timeout_s=15)
    publisher.send_signal(signal.SIGCONT)
    wait_for_states("LIVE")
    offer_url = f"{relay.get_http_url()}/live/{STREAM}/whep?token={token}&grant={token}"
    assert fetch_status(offer_url, "POST") == 403


def test_partitioned_player_does_not_deny_the_broadcast(
    start_cluster, browser, publish_stream, wait_until
):
    cluster = start_cluster("small")
    publish_stream(cluster.create_publish_url("cgk", STREAM))
    cluster.apply_fault(type="partition", sides=[["cgk"], ["sin", "fra", "lon"]])
    browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}")
    assert "unreachable" in wait_until(lambda: "".join(browser.read_texts(".hint")))


def test_player_names_a_delay_that_is_too_short_for_sound(
    start_relay, browser, start_process, wait_for_states, wait_until
):
    relay = start_relay()
    command = "ffmpeg -v quiet -nostdin -re -f lavfi -i sine -c:a aac -f flv"
    start_process([*command.split(), relay.create_publish_url(STREAM)])
    browser.get(f"{relay.get_http_url()}/live/{STREAM}?delay=0")
    wait_for_states(AUDIO_ONLY_STATUS)
    browser.select_element("label:has(#sound)").click()
    wait_until(lambda: "raise the delay" in browser.read_texts(".warning")[0], timeout_s=10)
    browser.execute_script("delay.value = 500; delay.dispatchEvent(new Event('input'))")
    wait_until(lambda: browser.read_texts(".warning") == [""])


def test_player_repeats_a_failed_discovery(
    start_cluster, browser, publish_stream, wait_for_states, wait_until
):
    cluster = start_cluster("small")
    publish_stream(cluster.create_publish_url("cgk", STREAM))
    add_page_script(browser, FAIL_DISCOVERY_SCRIPT)
    browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}")
    wait_for_states("LIVE")
    browser.execute_script("failsDiscovery = false")
    wait_until(lambda: browser.execute_script("return discoveryCount") > 0, timeout_s=10)
    cluster.apply_fault(type="kill_site", site="lon")
    wait_until(lambda: browser.select_element(".other-edge").text.startswith("Moved to edge"))


def test_publish_page_gives_up_an_edge_that_does_not_answer(start_relay, browser, wait_for_states):
    relay = start_relay()
    browser.get(f"{relay.get_http_url()}/live/{STREAM}/publish?token={relay.create_token(STREAM)}")
    relay.process.send_signal(signal.SIGSTOP)
    browser.select_element("#toggle").click()
    wait_for_states("Not live: the edge has not answered")
    assert browser.select_element("#toggle").is_enabled()


def test_notice_of_an_invalid_delay_ends_with_a_new_delay(start_relay, browser):
    browser.get(f"{start_relay().get_http_url()}/live/{STREAM}?delay=abc")
    assert "Using 400 ms" in browser.read_texts("#notice")[0]
    browser.execute_script("document.querySelector('#delay').dispatchEvent(new Event('input'))")
    assert browser.read_texts("#notice") == [""]


def test_pictures_do_not_wait_past_their_deadline_for_late_audio(browser):
    source = SOURCE_DIRECTORY / "web/player/playout_clock.ts"
    module = subprocess.check_output(["esbuild", "--bundle", "--global-name=player", source])
    script = """
    const clock = new player.PlayoutClock();
    const epoch = [1n, 0n, 0n, 0n];
    const mapFrame = (track, decodeTimeMs) =>
      clock.mapFrame({ epoch, track, decodeTimeMs, ingestTimeMs: 5000 });
    mapFrame("video", 2000);
    return [mapFrame("audio", 500), mapFrame("video", 2000)];
    """
    audio_time_ms, video_time_ms = browser.execute_script(module.decode() + script)
    assert 4900 <= audio_time_ms <= 5000
    assert 5000 <= video_time_ms < 5100


def stop_broadcast(admin_url):
    ControlClient(admin_url).call_operation("POST", f"/v1/streams/{STREAM}/stop")


def test_feed_is_live_only_while_its_picture_moves(
    start_relay, browser, publish_stream, wait_until
):
    def wait_for_status(prefix):
        wait_until(lambda: browser.read_texts(".current p")[0].startswith(prefix), 15, prefix)

    relay = start_relay()
    publisher = publish_stream(relay.create_publish_url(STREAM))
    browser.get(f"{relay.get_http_url()}/feed?streams=%20{STREAM},%20{SECOND_STREAM}")
    wait_for_status("LIVE")
    publisher.send_signal(signal.SIGSTOP)
    time.sleep(2)
    wait_for_status("The publisher is silent")
    publisher.send_signal(signal.SIGCONT)
    wait_for_status("LIVE")
    stop_broadcast(relay.get_http_url("admin"))
    wait_for_status(STOPPED_STATUS)


def test_whep_player_shows_a_stop_until_the_next_broadcast(
    start_cluster, browser, publish_stream, wait_for_states
):
    cluster = start_cluster("small")
    publish_stream(cluster.create_publish_url("cgk", STREAM))
    browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}?transport=whep")
    wait_for_states("LIVE")
    stop_broadcast(cluster.get_node("sin")["admin_url"])
    wait_for_states(STOPPED_STATUS)
    assert sample_panel(browser, 5) == {STOPPED_STATUS, ""}
    assert browser.read_texts(".other-edge") == [""]
    publish_stream(cluster.create_publish_url("cgk", STREAM))
    wait_for_states("LIVE")


def test_whep_player_plays_after_a_navigation_back(
    start_relay, browser, publish_stream, wait_for_states
):
    relay = start_relay()
    publish_stream(relay.create_publish_url(STREAM))
    # An unload listener disables the back/forward cache, so the page is loaded again.
    add_page_script(browser, "addEventListener('unload', () => {})")
    browser.get(f"{relay.get_http_url()}/live/{STREAM}?transport=whep")
    browser.select_element("label:has(#sound)").click()
    wait_for_states("LIVE")
    browser.select_element(".brand").click()
    browser.back()
    wait_for_states("LIVE")
    assert not browser.select_element("#sound").is_selected()
    assert not browser.select_element("video").get_property("paused")


def test_enter_in_the_token_field_goes_live(start_relay, browser, wait_for_states):
    relay = start_relay()
    browser.get(f"{relay.get_http_url()}/live/{STREAM}/publish")
    browser.select_element("#token").send_keys(relay.create_token(STREAM) + "\n")
    wait_for_states("LIVE")


def test_publish_page_is_not_live_while_its_edge_is_cut_off(
    start_cluster, browser, publish_stream, wait_until, wait_for_states
):
    cluster = start_cluster("small")
    token = cluster.create_token(STREAM)
    browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}/publish?token={token}")
    browser.select_element("#toggle").click()
    wait_for_states("LIVE")
    sides = [["lon"], ["cgk", "sin", "fra"]]
    cluster.apply_fault(type="partition", sides=sides)
    wait_for_states("Not live: the edge does not reach the stream's registrars")
    cluster.apply_fault(type="heal", sides=sides)
    wait_for_states("LIVE")

    cluster.apply_fault(type="partition", sides=sides)
    publish_stream(cluster.create_publish_url("sin", STREAM))
    admin_url = cluster.get_node("sin")["admin_url"]
    wait_until(lambda: read_metrics(admin_url)["session_accepted_claims_total"] > 0)
    time.sleep(1.5)
    assert browser.execute_script(READ_STATES_SCRIPT) != ["LIVE"]


def test_pages_accept_a_trailing_slash(
    start_relay, browser, publish_stream, wait_until, wait_for_states
):
    relay = start_relay()
    url = relay.get_http_url()
    publish_stream(relay.create_publish_url(STREAM))
    for path in ("/", "/watch/"):
        browser.get(f"{url}/live/{STREAM}{path}")
        wait_for_states("LIVE")
    browser.get(f"{url}/feed/?streams={STREAM}")
    wait_until(lambda: browser.read_texts(".current [role=status]") == ["LIVE"])
    browser.get(f"{url}/live/{STREAM}/publish/?token={relay.create_token(STREAM)}")
    browser.select_element("#toggle").click()
    wait_for_states("LIVE")


def test_feed_hints_at_a_misspelled_name_until_its_broadcast_starts(
    start_relay, browser, publish_stream, wait_until
):
    relay = start_relay()
    browser.get(f"{relay.get_http_url()}/feed?streams={STREAM}")
    wait_until(lambda: "Check its spelling" in browser.read_texts(".current .hint")[0])
    publish_stream(relay.create_publish_url(STREAM))
    wait_until(lambda: browser.read_texts(".current p") == ["LIVE", ""])


@pytest.mark.parametrize("path", [f"live/{STREAM}", f"feed?streams={STREAM}"])
def test_reloaded_page_is_one_viewer(start_relay, browser, publish_stream, wait_until, path):
    def read_counts():
        metrics = read_metrics(relay.get_http_url("admin"))
        return metrics["edge_viewers"], metrics["quic_sessions"], metrics["quic_sent_packets_total"]

    def is_feed_live():
        return browser.read_texts(".current [role=status]") == ["LIVE"]

    def wait_for_web_transport():
        packet_count = read_counts()[2]
        wait_until(lambda: browser.read_texts(".panel.playing") or is_feed_live())
        wait_until(lambda: read_counts()[2] > packet_count + 50, description="WebTransport plays")

    relay = start_relay()
    publish_stream(relay.create_publish_url(STREAM))
    browser.get(f"{relay.get_http_url()}/{path}")
    for _ in range(3):
        wait_for_web_transport()
        browser.refresh()
    wait_for_web_transport()
    time.sleep(2)
    assert read_counts()[:2] == (1, 1)
    browser.get("about:blank")
    # The edge's timeout is 10 s.
    wait_until(lambda: read_counts()[:2] == (0, 0), timeout_s=5)
