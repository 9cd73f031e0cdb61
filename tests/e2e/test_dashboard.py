"""Uses the dashboard in headless Chromium, and checks the admin port's browser guards."""

import re

from http_tools import fetch_status

FAULT_PATH = "/v1/faults/fail_link/sin/fra"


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
    assert fetch_status(admin_url + FAULT_PATH) == 404
    assert fetch_status(admin_url + "/v1/faults/kill_site/sin/fra", "POST") == 405
    assert fetch_status(admin_url + "/v1/faults/fail_link/sin/absent", "POST") == 400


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
