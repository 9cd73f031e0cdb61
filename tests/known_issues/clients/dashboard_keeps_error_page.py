#!/usr/bin/python3
"""The dashboard's player never recovers if its site was selected while that site was down.

--control selects the site after its restart.
"""

import time

from harness import IS_CONTROL, Deployment, run_test, wait_until
from media_tools import create_source, open_chromium, record_page_statuses, start_publisher
from selenium.webdriver.support.select import Select


def check_player_recovery(directory):
    deployment = Deployment(directory, network="127.0.0")
    source = create_source(directory / "source.flv", 50)
    start_publisher(deployment, "rtmp", "127.0.0.2", "show", source)
    with open_chromium() as browser:
        browser.get("http://127.0.0.1:7500/?stream=show")
        site_list = Select(browser.find_element("id", "site"))
        wait_until(lambda: len(site_list.options) > 1, "the dashboard lists the sites")
        deployment.relays[0].kill()
        deployment.relays[0].wait()
        if not IS_CONTROL:
            site_list.select_by_value("s0")
        time.sleep(1)
        deployment.start_relay(0)
        wait_until(lambda: deployment.is_healthy(0), "relay 0 is healthy")
        site_list.select_by_value("s0")
        browser.switch_to.frame("player")
        history = record_page_statuses(browser, 10, lambda history: history[-1][1])
        url = browser.execute_script("return location.href")
    return url.startswith("chrome-error:"), f"the player shows {url}, with status {history[-1]}"


run_test(check_player_recovery)
