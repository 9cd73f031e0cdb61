#!/usr/bin/python3
"""The failure of an edge stalls viewers for at most 1 s if their publisher's round trip is 150 ms.

--control has a round trip of 50 ms.
"""

import itertools
import signal
import time

from harness import IS_CONTROL, AccessLink, Application, Deployment, run_test, wait_until


def measure_failover_stall(directory):
    deployment = Deployment(directory)
    link = AccessLink(round_trip_ms=50 if IS_CONTROL else 150)
    publisher = Application(directory, "publisher", prefix=link.prefix, transport="tcp")
    token = deployment.create_token("show")
    publisher.send_command(
        "create_publisher", "publisher", stream="show", edges=deployment.edges, token=token
    )
    viewer = Application(directory, "viewer")
    viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges[2:])

    def list_picture_times():
        frames = viewer.read_events("viewer", "frame")
        return [frame["time"] for frame in frames if frame["track"] == 0 and frame["is_decodable"]]

    wait_until(lambda: len(list_picture_times()) > 90, "the viewer has 90 pictures")
    deployment.relays[0].send_signal(signal.SIGSTOP)
    time.sleep(4)
    deployment.relays[0].send_signal(signal.SIGCONT)
    times = [*list_picture_times()[89:], time.monotonic()]
    stall_s = max(later - earlier for earlier, later in itertools.pairwise(times))
    return stall_s > 1, f"the longest stall is {stall_s:.2f} s"


run_test(measure_failover_stall)
