#!/usr/bin/python3
"""The WebRTC player cannot fail over after its token has expired.

--control uses the page's default transport, with the same token.
"""

import time

from harness import IS_CONTROL, Deployment, run_test
from media_tools import (
    create_source,
    open_chromium,
    record_page_statuses,
    start_publisher,
    wait_for_live_page,
)


def test(directory):
    deployment = Deployment(directory, network="127.0.0", settings=["auth.anonymous_play=false"])
    start_publisher(deployment, "rtmp", "127.0.0.2", "show", create_source(directory / "a.flv", 50))
    with open_chromium() as browser:
        token = deployment.create_token("show", "--lifetime-s=6", scope="play")
        expiry_time = time.monotonic() + 7
        transport = "websocket" if IS_CONTROL else "whep"
        browser.get(f"{deployment.http_urls[0]}/live/show?transport={transport}&token={token}")
        wait_for_live_page(browser)
        time.sleep(max(expiry_time - time.monotonic(), 2))
        deployment.relays[0].kill()
        history = record_page_statuses(browser, 12)
    is_playing = history[-1][1] and not history[-1][2] and history[-1][3]
    return not is_playing, f"statuses after the kill: {history[:3]} ... {history[-1]}"


run_test(test)
