"""Plays and publishes in headless Chromium, against real relays."""

import statistics

import pytest
from display_probe import FRAME_RATE, DisplayProbe, encode_marked_clip, publish_clip
from http_tools import fetch_status

STREAM = "southeast-asia.host"
SECOND_STREAM = "europe.guest"
CLIP_DURATION_S = 60

START_VIEWER_SCRIPT = """
const [options, done] = arguments;
window.events = [];
import("/web/zephyr.js").then(({ Viewer }) => {
  new Viewer({
    ...options,
    onFrame: ({ sequence }) => events.push({ type: "frame", first: sequence, last: sequence }),
    onGap: ({ first, last }) => events.push({ type: "gap", first, last }),
    onEdgeChange: (url) => events.push({ type: "edge", url }),
  });
  done();
});
"""

MEASURE_PICTURE_AGES_SCRIPT = """
const [done] = arguments;
Object.assign(window, { agesMs: [], videoFrameCount: 0 });
import("/web/zephyr.js").then(({ WebSocketPlayer }) => {
  new WebSocketPlayer(document.createElement("canvas"), {
    edgeUrls: [location.origin],
    stream: "show",
    onFrame: ({ track }) => (window.videoFrameCount += track === "video"),
    onPicture: (ingestTimeMs) => agesMs.push(performance.now() - ingestTimeMs),
  });
  done();
});
"""

DELAY_DECODER_SCRIPT = """
const decode = VideoDecoder.prototype.decode;
window.delayedCount = 0;
VideoDecoder.prototype.decode = function (chunk) {
  setTimeout(() => {
    window.delayedCount += 1;
    decode.call(this, chunk);
  }, 1000);
};
"""

# Blocks the page for `sleepMs`, which performance.now() does not count, as in system sleep.
# Returns the wall-clock time of the wake-up.
SLEEP_SCRIPT = """
const [sleepMs, done] = arguments;
const readClock = performance.now.bind(performance);
requestAnimationFrame(() => {
  const endTimeMs = readClock() + sleepMs;
  while (readClock() < endTimeMs);
  performance.now = () => readClock() - sleepMs;
  done(Date.now());
});
"""


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    path = tmp_path_factory.mktemp("clip") / "clip.flv"
    return encode_marked_clip(path, CLIP_DURATION_S, 192, 108, "-g 15 -profile:v baseline")


@pytest.fixture(scope="module")
def b_frame_clip(tmp_path_factory):
    path = tmp_path_factory.mktemp("clip") / "clip.flv"
    return encode_marked_clip(path, CLIP_DURATION_S, 256, 144, "-g 15 -bf 2")


def open_player(browser, cluster, site, query=""):
    browser.get(f"{cluster.get_node(site)['http_url']}/live/{STREAM}?{query}")
    return DisplayProbe(browser)


def test_early_viewer_plays_in_sync_and_follows_new_session(
    start_cluster, browser, clip, b_frame_clip, wait_until
):
    cluster = start_cluster("small")
    probe = open_player(browser, cluster, "lon")
    browser.select_element("#sound").click()
    wait_until(lambda: browser.read_texts(".status") == ["Waiting for the stream"])

    with publish_clip(b_frame_clip, cluster.create_publish_url("cgk", STREAM)):
        # Audio that played on arrival, or at its own delay, would be over 200 ms away.
        wait_until(lambda: sum(abs(offset) < 60 for offset in probe.list_audio_offsets_ms()) >= 2)
        indexes = [index for index, _ in probe.list_pictures()]
        assert indexes == sorted(indexes)
        wait_until(lambda: "ms" in browser.read_texts("[data-statistic=display-delay]")[0])

        with publish_clip(clip, cluster.create_publish_url("sin", STREAM)):
            wait_until(lambda: browser.select_element(".picture").get_property("width") == 192)
    assert browser.read_texts(".warning") == [""]


@pytest.mark.parametrize("frame_rate, min_drawn_share", [(25, 0.9), (5, 0.5)])
def test_pictures_with_b_frames_are_drawn_within_their_deadline(
    dedicated_cores, start_relay, start_process, browser, wait_until, frame_rate, min_drawn_share
):
    """At 5 frames per second, a quarter of the pictures wait 1 s for their B-frames."""
    relay = start_relay()
    browser.get(f"{relay.get_http_url()}/no-page")
    browser.execute_async_script(MEASURE_PICTURE_AGES_SCRIPT)
    start_process(
        f"ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=rate={frame_rate} -c:v libx264 -preset"
        " veryfast -x264-params b-adapt=0:rc-lookahead=0:threads=1 -f flv".split()
        + [relay.create_publish_url("show")]
    )

    def read_after_frames(frame_count):
        wait_until(lambda: browser.execute_script("return videoFrameCount") >= frame_count)
        return browser.execute_script("return [videoFrameCount, agesMs]")

    start_count, start_ages_ms = read_after_frames(2 * frame_rate)
    end_count, ages_ms = read_after_frames(start_count + 4 * frame_rate)
    # `onPicture` follows the drawing, and the check precedes it.
    assert max(ages_ms) < 510 and sum(age_ms > 500 for age_ms in ages_ms) <= len(ages_ms) / 100
    assert len(ages_ms) - len(start_ages_ms) >= min_drawn_share * (end_count - start_count)


def test_battle_aligns_streams_from_two_continents(start_cluster, browser, clip, wait_until):
    cluster = start_cluster("small")
    # The remote stream now arrives at least 150 ms after the local one.
    for sites in (["cgk", "lon"], ["cgk", "fra"], ["sin", "lon"], ["sin", "fra"]):
        cluster.apply_fault(type="set_link", sites=sites, delay_ms=150, loss_percent=0)
    urls = [
        cluster.create_publish_url("cgk", STREAM),
        cluster.create_publish_url("lon", SECOND_STREAM),
    ]
    probe = open_player(browser, cluster, "lon", f"battle={SECOND_STREAM}")

    def is_aligned():
        skews_ms = probe.list_battle_skews_ms()[-FRAME_RATE:]
        return len(skews_ms) == FRAME_RATE and statistics.median(skews_ms) <= 1000 / FRAME_RATE

    with publish_clip(clip, *urls):
        wait_until(is_aligned, timeout_s=CLIP_DURATION_S)


def test_viewer_module_fails_over_from_paused_edge(start_cluster, browser, clip, wait_until):
    cluster = start_cluster("small")
    edge_url = cluster.get_node("lon")["http_url"]
    # The page has another origin than the edge, and the alternate edge is discovered.
    browser.get(cluster.get_node("sin")["http_url"])
    browser.execute_async_script(START_VIEWER_SCRIPT, {"edgeUrls": [edge_url], "stream": STREAM})

    def count_frames(is_at_first_edge):
        events = browser.execute_script("return events")
        changes = [index for index, event in enumerate(events) if event["type"] == "edge"]
        if not changes or (events[changes[-1]]["url"] == edge_url) != is_at_first_edge:
            return 0
        return sum(event["type"] == "frame" for event in events[changes[-1]:])

    with publish_clip(clip, cluster.create_publish_url("cgk", STREAM)):
        wait_until(lambda: count_frames(is_at_first_edge=True) > FRAME_RATE)
        cluster.apply_fault(type="pause_node", site="lon", node=0, duration_s=CLIP_DURATION_S)
        wait_until(lambda: count_frames(is_at_first_edge=False) > FRAME_RATE)
    ranges = [event for event in browser.execute_script("return events") if "first" in event]
    assert [event["first"] for event in ranges[1:]] == [event["last"] + 1 for event in ranges[:-1]]


def test_fast_start_presents_no_old_frame_and_needs_no_keyframe(
    start_relay, browser, wait_until, tmp_path
):
    path = tmp_path / "clip.flv"
    encode_marked_clip(path, 9, 192, 108, "-g 1000 -profile:v baseline")
    # Only a worker that already carries the stream has the frames for a fast start.
    relay = start_relay("edge.workers=1")
    browser.get(f"{relay.get_http_url()}/live/{STREAM}")
    first_probe = DisplayProbe(browser)
    with publish_clip(path, relay.create_publish_url(STREAM)):
        wait_until(lambda: any(index > 2 * FRAME_RATE for index, _ in first_probe.list_pictures()))
        browser.switch_to.new_window()
        browser.get(f"{relay.get_http_url()}/live/{STREAM}")
        pictures = wait_until(DisplayProbe(browser).list_pictures)
    assert pictures[0][0] > FRAME_RATE


def test_slow_decoder_shows_no_late_picture(start_relay, browser, clip, wait_until):
    relay = start_relay()
    browser.get(f"{relay.get_http_url()}/live/{STREAM}")
    probe = DisplayProbe(browser)
    with publish_clip(clip, relay.create_publish_url(STREAM)):
        wait_until(probe.list_pictures)
        browser.execute_script(DELAY_DECODER_SCRIPT)
        wait_until(lambda: browser.execute_script("return delayedCount") > FRAME_RATE)
        picture_count = len(probe.list_pictures())
        wait_until(lambda: browser.execute_script("return delayedCount") > 2 * FRAME_RATE)
        assert len(probe.list_pictures()) == picture_count


def test_player_shows_no_buffered_picture_after_system_sleep(
    start_relay, browser, clip, wait_until
):
    sleep_ms = 3000
    relay = start_relay()
    browser.get(f"{relay.get_http_url()}/live/{STREAM}")
    probe = DisplayProbe(browser)
    with publish_clip(clip, relay.create_publish_url(STREAM)) as send_times_ms:
        wait_until(lambda: len(probe.list_pictures()) > FRAME_RATE)
        wake_time_ms = browser.execute_async_script(SLEEP_SCRIPT, sleep_ms)
        indexes = wait_until(
            lambda: [index for index, time_ms in probe.list_pictures() if time_ms >= wake_time_ms]
        )
    assert wake_time_ms - send_times_ms[min(indexes)] < sleep_ms / 2


def test_camera_goes_live_and_plays_over_both_transports(start_cluster, browser, wait_until):
    cluster = start_cluster("small")
    browser.get(f"{cluster.get_node('cgk')['http_url']}/live/{STREAM}/publish")
    publisher_window = browser.current_window_handle
    browser.select_element("#toggle").click()
    wait_until(lambda: "token" in browser.read_texts(".status")[0])
    browser.select_element("#token").send_keys(cluster.create_token(STREAM))
    browser.select_element("#toggle").click()
    wait_until(lambda: browser.read_texts(".playing .stream-name") == [STREAM])

    browser.switch_to.new_window("window")
    for transport in ("whep", "websocket"):
        browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}?transport={transport}")
        browser.select_element("#sound").click()
        wait_until(lambda: browser.read_texts("[data-statistic=frame-rate]")[0][0] in "123456789")
        assert browser.read_texts(".warning") == [""]

    viewer_window = browser.current_window_handle
    browser.switch_to.window(publisher_window)
    browser.select_element("#toggle").click()
    browser.switch_to.window(viewer_window)
    wait_until(lambda: browser.read_texts(".status") == ["The broadcast has ended"])


def test_whep_page_explains_unsupported_codecs(
    start_relay, browser, clip, b_frame_clip, wait_until
):
    relay = start_relay()
    browser.get(f"{relay.get_http_url()}/live/{STREAM}?transport=whep")
    with publish_clip(clip, relay.create_publish_url(STREAM)):
        wait_until(DisplayProbe(browser).list_pictures)
        wait_until(lambda: "AAC" in browser.read_texts(".warning")[0])
    with publish_clip(b_frame_clip, relay.create_publish_url(STREAM)):
        wait_until(lambda: "B-frames" in "".join(browser.read_texts(".status, .warning")))


def test_player_needs_viewer_token(start_relay, browser, clip, wait_until):
    relay = start_relay("auth.anonymous_play=false")
    page_url = f"{relay.get_http_url()}/live/{STREAM}"
    browser.get(page_url)
    wait_until(lambda: "token" in browser.read_texts(".status")[0])

    token = relay.create_token(STREAM, scope="play")
    browser.get(f"{page_url}?token={token}")
    probe = DisplayProbe(browser)
    with publish_clip(clip, relay.create_publish_url(STREAM)):
        wait_until(probe.list_pictures)
    assert token not in relay.read_log()


def test_pages_treat_names_as_text(start_relay, browser, wait_until):
    http_url = start_relay().get_http_url()
    browser.get(http_url)
    browser.select_element("#stream").send_keys(f"{STREAM}\n")
    wait_until(lambda: browser.read_texts(".stream-name") == [STREAM])

    browser.get(f"{http_url}/live/{STREAM}?battle=<b>bold</b>")
    wait_until(lambda: "stream name" in "".join(browser.read_texts(".status")))
    assert browser.read_texts(".stream-name") == [STREAM, "<b>bold</b>"]
    assert fetch_status(f"{http_url}/live/%3Cb%3E") == 400
    assert fetch_status(f"{http_url}/web/absent.js") == 404
