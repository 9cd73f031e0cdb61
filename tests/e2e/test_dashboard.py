"""Uses the dashboard in headless Chromium, and checks the admin port's browser guards."""

import re
import socket
import time

from http_tools import fetch_status
from selenium.webdriver.support.select import Select

FAULT_PATH = "/v1/faults/fail_link/sin/fra"
FAIL_FIRST_LOAD_SCRIPT = """
const frame = document.querySelector("#player");
window.loadCount = 0;
Object.defineProperty(frame, "src", {
  get: () => frame.getAttribute("src"),
  set: (url) => frame.setAttribute("src", loadCount++ ? url : `http://127.0.0.1:${arguments[0]}`),
});
"""


def test_demo_video_continues_when_link_is_cut(start_cluster, browser, wait_until):
    cluster = start_cluster("small", "--demo")
    admin_url = cluster.get_node("fra")["admin_url"]
    browser.get(f"{admin_url}/?stream=southeast-asia.host&site=lon")

    def read_path_links():
        sites = re.findall(r"(\w+) (?=[→(])", browser.read_texts("#tree")[0])
        return ["/".join(sorted(pair)) for pair in zip(sites, sites[1:])]

    def wait_for_new_picture():
        browser.switch_to.frame("player")
        script = "return document.querySelector('.playing .picture')?.toDataURL()"
        first_picture = wait_until(lambda: browser.execute_script(script))
        wait_until(lambda: browser.execute_script(script) not in (None, first_picture))
        browser.switch_to.default_content()

    link = wait_until(read_path_links)[0]
    assert browser.read_texts("#map-sites text") == ["cgk", "sin", "fra", "lon"]
    assert browser.read_texts("#map-hops .hop")
    wait_for_new_picture()

    button_selector = f"tr[data-link='{link}'] button"
    wait_until(lambda: browser.read_texts(button_selector) == ["Cut"])
    browser.select_element(button_selector).click()
    wait_until(lambda: browser.read_texts(button_selector) == ["Restore"])
    wait_until(lambda: (links := read_path_links()) and link not in links)
    wait_for_new_picture()
    browser.select_element(button_selector).click()
    wait_until(lambda: browser.read_texts(button_selector) == ["Cut"])

    assert fetch_status(admin_url + FAULT_PATH, "POST", Origin="http://other.invalid") == 403
    assert fetch_status(admin_url + FAULT_PATH, "POST", Origin="null") == 403
    assert fetch_status(admin_url + FAULT_PATH) == 405
    assert fetch_status(admin_url + "/v1/faults/kill_site/sin/fra", "POST") == 400
    assert fetch_status(admin_url + "/v1/faults/fail_link/sin/absent", "POST") == 400


def test_player_is_reloaded_after_its_page_failed_to_load(start_cluster, browser, wait_until):
    browser.get(start_cluster("small").get_node("fra")["admin_url"])
    wait_until(lambda: "lon" in browser.read_texts("#site option"))
    with socket.socket() as unused_socket:
        # A bound socket that does not listen refuses connections, as the port of a dead edge does.
        unused_socket.bind(("127.0.0.1", 0))
        browser.execute_script(FAIL_FIRST_LOAD_SCRIPT, unused_socket.getsockname()[1])
        browser.select_element("#stream").send_keys("show\n")
        Select(browser.select_element("#site")).select_by_value("lon")
        wait_until(lambda: browser.execute_script("return loadCount") == 2, timeout_s=10)
    browser.switch_to.frame("player")
    wait_until(lambda: browser.read_texts(".status") == ["Waiting for the stream"])
    browser.switch_to.default_content()
    time.sleep(2)
    assert browser.execute_script("return loadCount") == 2


def test_restore_names_the_dead_site_of_a_link(start_cluster, browser, wait_until):
    cluster = start_cluster("small", "--demo")
    browser.get(cluster.get_node("fra")["admin_url"])
    cluster.apply_fault(type="kill_site", site="sin")
    wait_until(lambda: "Unreachable sites: sin" in browser.read_texts("#problems")[0])
    selector = "tr[data-link='fra/sin'] button"
    wait_until(lambda: browser.read_texts(selector) == ["Restore"])
    browser.execute_script("arguments[0].click()", browser.select_element(selector))
    wait_until(lambda: "unreachable): fra–sin" in browser.read_texts("#problems")[0], timeout_s=10)


def test_admin_port_has_safe_defaults(start_relay):
    admin_url = start_relay().get_http_url("admin")
    assert fetch_status(admin_url + FAULT_PATH, "POST") == 403
    for host, status in (("localhost:7402", 200), ("[::1]:7402", 200), ("other.invalid:80", 403)):
        assert fetch_status(admin_url + "/v1/network", Host=host) == status


def test_dashboard_asks_for_admin_token(start_relay, browser, wait_until, tmp_path):
    token = "0123456789abcdef" * 2
    (tmp_path / "test.token").write_text(token)
    relay = start_relay(f"admin.token_file={tmp_path / 'test.token'}")
    browser.get(relay.get_http_url("admin"))
    wait_until(browser.select_element("#token").is_displayed)
    assert browser.read_texts("#map-sites .site") == []

    browser.select_element("#token").send_keys(token + "\n")
    wait_until(lambda: browser.read_texts("#map-sites .site"))
