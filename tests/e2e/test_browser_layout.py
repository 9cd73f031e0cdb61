"""The player, the go-live page and the dashboard at phone and laptop sizes."""

import os
import signal

import pytest
from selenium.webdriver import ActionChains

STREAM = "southeast-asia.host"
SECOND_STREAM = "southeast-asia.guest"
PHONE = (390, 720)
LAPTOP = (1280, 600)
LIST_BOXES_SCRIPT = """return [...document.querySelectorAll(arguments[0])]
  .filter((element) => element.checkVisibility({ visibilityProperty: true }))
  .map((element) => element.getBoundingClientRect())
  .map(({ left, top, right, bottom }) => [left, top, right, bottom])"""


def set_viewport(browser, size):
    metrics = {"width": size[0], "height": size[1], "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def list_boxes(browser, selector):
    return browser.execute_script(LIST_BOXES_SCRIPT, selector)


def is_inside(box, size):
    return min(box) >= 0 and box[2] <= size[0] and box[3] <= size[1]


@pytest.fixture
def publish_portrait(start_process):
    command = "ffmpeg -v quiet -nostdin -re -f lavfi -i testsrc=s=90x160:r=15 -pix_fmt yuv420p"
    command += " -c:v libx264 -preset ultrafast -tune zerolatency -g 15 -f flv"
    return lambda url: start_process([*command.split(), url])


def test_pictures_and_controls_fit_every_window(start_relay, browser, publish_portrait, wait_until):
    relay = start_relay()
    for stream in (STREAM, SECOND_STREAM):
        publish_portrait(relay.create_publish_url(stream))
    battle = f"battle={SECOND_STREAM}"
    for size, query, count, min_width in [
        (PHONE, "", 1, 380),
        (PHONE, battle, 2, 190),
        (LAPTOP, battle, 2, 600),
        ((900, 200), f"embed&{battle}", 2, 440),
    ]:
        set_viewport(browser, size)
        browser.get(f"{relay.get_http_url()}/live/{STREAM}?{query}")
        wait_until(lambda: len(list_boxes(browser, ".playing .picture")) == count)
        for box in list_boxes(browser, ".picture"):
            assert is_inside(box, size)
            assert box[2] - box[0] >= min_width and box[3] - box[1] >= 0.75 * size[1]
        controls = list_boxes(browser, "#sound, #full-screen")
        assert len(controls) == 2 and all(is_inside(box, size) for box in controls)
        assert list_boxes(browser, ".statistics") == []
        browser.select_element("#stats").click()
        assert len(list_boxes(browser, "dl")) == count
    browser.select_element("#full-screen").click()
    wait_until(lambda: browser.execute_script("return document.fullscreenElement"))


def test_player_explains_wrong_input(start_relay, browser, wait_until):
    url = start_relay().get_http_url()
    browser.get(f"{url}/live/absent?delay=abc")
    assert browser.read_texts("#notice")[0].startswith("delay=abc is invalid")
    assert browser.read_texts("#delay-text") == ["400 ms"]
    wait_until(lambda: "“absent”" in browser.read_texts(".hint")[0])
    browser.get(f"{url}/live/a%20b")
    wait_until(lambda: "is invalid; expected letters" in browser.read_texts(".status")[0])
    browser.get(url)
    browser.select_element("#stream").send_keys(" pasted \n")
    wait_until(lambda: browser.read_texts(".stream-name") == ["pasted"])
    browser.get(f"{url}/live/show/publish")
    browser.select_element("#toggle").click()
    wait_until(lambda: "Enter the publish token" in "".join(browser.read_texts(".failed .status")))


def test_webrtc_player_moves_to_another_edge_and_reports_the_end(
    start_cluster, browser, publish_portrait, wait_until
):
    def is_playing_elsewhere():
        return browser.read_texts(".playing .other-edge") not in ([], [""])

    cluster = start_cluster("small")
    publisher = publish_portrait(cluster.create_publish_url("cgk", STREAM))
    browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}?transport=whep")
    wait_until(lambda: browser.read_texts(".playing"))
    cluster.apply_fault(type="kill_site", site="lon")
    wait_until(is_playing_elsewhere)
    # A change of a control replaces the player, which must not depend on the page's dead edge.
    browser.execute_script("document.querySelector('#battle').dispatchEvent(new Event('change'))")
    wait_until(is_playing_elsewhere)
    publisher.terminate()
    wait_until(lambda: browser.read_texts(".status") == ["The broadcast has ended"])


def test_dashboard_leads_with_problems_and_keeps_its_table(start_cluster, browser, wait_until):
    def list_rows():
        return browser.read_texts("tr:not([hidden]) td:first-child")

    cluster = start_cluster("small", "--demo")
    set_viewport(browser, LAPTOP)
    browser.get(f"{cluster.get_node('fra')['admin_url']}/?stream={STREAM}&site=lon")
    wait_until(lambda: "6 of 6 links up" in browser.read_texts("#summary")[0])
    wait_until(lambda: browser.read_texts("#map-hops .hop"))
    assert sum(is_inside(box, LAPTOP) for box in list_boxes(browser, "tbody tr")) >= 4

    link = browser.select_element("#map-links [data-link='fra/sin'] .marker")
    ActionChains(browser).move_to_element(link).click_and_hold().perform()
    ActionChains(browser).move_by_offset(20, 0).move_by_offset(20, 0).release().perform()
    requests = browser.execute_script("return performance.getEntries().map(({name}) => name)")
    assert not any("fail_link" in name for name in requests) and len(list_rows()) == 6

    os.kill(cluster.get_node("lon")["pid"], signal.SIGKILL)
    wait_until(lambda: "Unreachable sites: lon" in browser.read_texts("#problems")[0])
    assert browser.read_texts("#map-sites .site:last-child text:not(.overlapped)") == ["lon"]
    assert all("lon" in row for row in list_rows()[:3])
    wait_until(lambda: "moved from lon" in browser.read_texts("#player-notice")[0])
    assert browser.select_element("#site").get_property("value") != "lon"
    browser.select_element("#filter").send_keys("cgk")
    browser.select_element("th button").click()
    assert list_rows() == ["cgk – fra", "cgk – lon", "cgk – sin"]
    # At this scale, Frankfurt and London are too close for two labels.
    set_viewport(browser, PHONE)
    wait_until(lambda: "fra" in browser.read_texts("#map-sites .overlapped"))


def test_dashboard_tells_wrong_token_from_missing_one(start_relay, browser, wait_until, tmp_path):
    token = "0123456789abcdef" * 2
    (tmp_path / "test.token").write_text(token)
    browser.get(start_relay(f"admin.token_file={tmp_path / 'test.token'}").get_http_url("admin"))
    field = browser.select_element("#token")
    for message, next_text in [
        ("enter the admin token", "wrong"),
        ("the admin token is wrong", "a—b"),
        ("paste it again", f"“{token}”"),
    ]:
        wait_until(lambda: message in browser.read_texts("#error")[0])
        field.clear()
        field.send_keys(next_text + "\n")
    wait_until(lambda: browser.read_texts("#map-sites .site"))
