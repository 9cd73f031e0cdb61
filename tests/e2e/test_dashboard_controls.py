"""A click in the dashboard acts on the row that the user aimed at, and its outcome is visible."""

import re
import signal

import pytest
from http_tools import fetch_status
from scenario_tools import resolve_scenario
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.select import Select

STREAMS = [f"stream{index}" for index in range(3)]
READ_TOKEN, MODERATE_TOKEN = "r" * 32, "m" * 32

# Replaces the live list by the names in `window.names`.
REPLACE_LIST_SCRIPT = """
const originalFetch = fetch;
window.names = arguments[0];
window.fetch = async (url, options) => {
  if (!url.includes("/v1/streams?")) return originalFetch(url, options);
  await originalFetch("./healthz", options);
  const streams = names.map((name) => ({ name, viewer_count: 1, ingest_site: "", bitrate_bps: 1 }));
  return Response.json({ streams, stream_count: names.length, is_complete: true,
                         unreachable_cells: [], unreachable_nodes: [] });
};
"""
IS_ON_SCREEN_SCRIPT = """
const element = document.querySelector(arguments[0]);
const { x, y, width, height } = element.getBoundingClientRect();
return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
"""


@pytest.fixture
def open_live_list(browser, wait_until):
    """open_live_list(relay, names) shows a list of `names`; stops reach the real relay."""

    def open_list(relay, names, token=None):
        # A registrar refuses a stop that has arrived before the end of its recovery.
        wait_until(lambda: fetch_status(relay.get_http_url("admin") + "/healthz") == 200)
        browser.get(relay.get_http_url("admin"))
        if token:
            wait_until(browser.select_element("#token").is_displayed)
            browser.select_element("#token").send_keys(token + "\n")
        browser.execute_script(REPLACE_LIST_SCRIPT, names)
        browser.select_element("#live summary").click()
        wait_until(lambda: browser.read_texts("#live .name") == names)

    return open_list


def select_stop_button(browser, stream):
    return browser.select_element(f"tr[data-stream='{stream}'] .stop")


def stop_stream(browser, stream):
    button = select_stop_button(browser, stream)
    browser.execute_script("arguments[0].scrollIntoView({ block: 'center' })", button)
    button.click()
    browser.switch_to.alert.accept()


def read_notice(browser):
    return browser.read_texts("#live-notice")[0]


def test_stop_button_stays_under_the_pointer(start_relay, browser, open_live_list, wait_until):
    open_live_list(start_relay(), STREAMS)
    ActionChains(browser).move_to_element(select_stop_button(browser, STREAMS[1])).perform()
    browser.execute_script("names.shift()")
    wait_until(lambda: browser.read_texts("#live-status") == ["2 live"])
    # The second click follows the notice of the first.
    for _ in range(2):
        ActionChains(browser).click().perform()
        assert browser.switch_to.alert.text.startswith(f"Stop {STREAMS[1]} ")
        browser.switch_to.alert.accept()
        wait_until(lambda: read_notice(browser) == f"{STREAMS[1]} is stopped and banned.")
    assert not select_stop_button(browser, STREAMS[0]).is_enabled()
    browser.select_element("#stream").click()
    wait_until(lambda: browser.read_texts("#live .name") == STREAMS[1:])


def test_row_keeps_the_keyboard_focus_and_its_notice_expires(
    start_relay, browser, open_live_list, wait_until
):
    open_live_list(start_relay(), STREAMS)
    button = select_stop_button(browser, STREAMS[0])
    button.send_keys(Keys.SHIFT)
    browser.execute_script("names = [...names.slice(1), 'other', names[0]]")
    wait_until(lambda: browser.read_texts("#live-status") == ["4 live"])
    assert browser.switch_to.active_element == button
    Select(browser.select_element("#ban")).select_by_value("2592000")
    button.send_keys(Keys.ENTER)
    assert browser.switch_to.alert.text == f"Stop {STREAMS[0]} and ban it for 30 days?"
    browser.switch_to.alert.accept()
    wait_until(lambda: read_notice(browser).endswith("is stopped and banned."))
    wait_until(lambda: read_notice(browser) == "")


def test_refused_stop_is_visible_and_the_token_can_be_replaced(
    start_relay, browser, open_live_list, wait_until, tmp_path
):
    settings = []
    for scope, token in ("read", READ_TOKEN), ("moderate", MODERATE_TOKEN):
        (tmp_path / scope).write_text(token)
        settings.append(f"admin.{scope}_token_file={tmp_path / scope}")
    names = [f"stream{index}" for index in range(100)]
    open_live_list(start_relay(*settings), names, READ_TOKEN)
    stop_stream(browser, names[60])
    wait_until(lambda: "has failed" in read_notice(browser))
    assert browser.execute_script(IS_ON_SCREEN_SCRIPT, "#live-notice .warning")

    field = browser.select_element("#token")
    wait_until(field.is_displayed)
    field.clear()
    field.send_keys(MODERATE_TOKEN + "\n")
    stop_stream(browser, names[60])
    wait_until(lambda: read_notice(browser) == f"{names[60]} is stopped and banned.")


def test_unanswered_stop_is_not_reported_as_failed(
    start_relay, browser, open_live_list, wait_until
):
    relay = start_relay()
    open_live_list(relay, STREAMS)
    ActionChains(browser).move_to_element(select_stop_button(browser, STREAMS[0])).perform()
    relay.process.send_signal(signal.SIGSTOP)
    stop_stream(browser, STREAMS[0])
    wait_until(lambda: read_notice(browser))
    wait_until(lambda: not read_notice(browser).startswith("Stopping"))
    assert "may take effect: the node does not answer" in read_notice(browser)
    assert browser.read_texts("#live-status")[0].startswith("unknown")


def test_long_names_are_whole_and_leave_room_for_stop(start_relay, browser, open_live_list):
    browser.execute_cdp_cmd(
        "Emulation.setDeviceMetricsOverride",
        {"width": 412, "height": 800, "deviceScaleFactor": 1, "mobile": False},
    )
    open_live_list(start_relay(), ["x" * 60])
    name = browser.select_element("#live .name")
    assert name.get_property("scrollWidth") == name.get_property("clientWidth")
    assert browser.execute_script(IS_ON_SCREEN_SCRIPT, "#live .stop")


@pytest.mark.parametrize("filter_text", ["", "up"])
def test_cut_button_stays_under_the_pointer(
    start_cluster, browser, wait_until, tmp_path, filter_text
):
    # Without loss, only the cut changes a link's state.
    path = tmp_path / "lossless.toml"
    path.write_text(re.sub("loss_percent = .*", "", resolve_scenario("small").read_text()))
    browser.get(start_cluster(path, "--demo").get_node("fra")["admin_url"])
    selector = "tr[data-link='cgk/lon'] button"
    wait_until(lambda: browser.read_texts("#links td:nth-child(2)") == 6 * ["up"])
    browser.select_element("#filter").send_keys(filter_text)
    browser.select_element(selector).click()
    position = browser.select_element(selector).location["y"]
    wait_until(lambda: "Links down" in browser.read_texts("#problems")[0])
    assert browser.read_texts(selector) == ["Restore"]
    assert browser.select_element(selector).location["y"] == position
    assert browser.select_element(selector).is_displayed()
