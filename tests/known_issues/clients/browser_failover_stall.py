#!/usr/bin/python3
"""A browser viewer over HTTPS stalls for over 1 s when its edge falls silent.

--control measures `zephyr watch` over TLS on the same link.
"""

import re
import signal
import time

from harness import IS_CONTROL, AccessLink, Deployment, run_test
from media_tools import (
    create_source,
    enter_namespace,
    open_chromium,
    read_module_events,
    start_module_viewer,
    start_publisher,
)


def test(directory):
    deployment = Deployment(directory, uses_tls=True)
    start_publisher(deployment, "rtmp", "10.0.0.3", "show", create_source(directory / "a.flv", 30))
    link = AccessLink(round_trip_ms=130, host_round_trip_ms={"10.0.0.1": 40})
    link.run_shell("ip route add default dev client1")
    enter_namespace(link)

    def pause_edge():
        time.sleep(5)
        deployment.relays[0].send_signal(signal.SIGSTOP)
        time.sleep(4)

    if IS_CONTROL:
        viewer = deployment.start_command(
            "watch", "watch", "show", "--ca-file", directory / "certificate.pem"
        )
        pause_edge()
        # `overdue` starts 500 ms after the ingest of the last frame.
        stall_ms = 500 + int(re.findall(r"flowing after (\d+) ms", viewer.read_log())[-1])
    else:
        with open_chromium() as browser:
            start_module_viewer(browser, deployment.http_urls[0], "show")
            pause_edge()
            times_ms = [e["time"] for e in read_module_events(browser) if e["kind"] == "frame"]
        stall_ms = max(later - earlier for earlier, later in zip(times_ms, times_ms[1:]))
    return stall_ms > 1000, f"no frame for {stall_ms:.0f} ms"


run_test(test)
