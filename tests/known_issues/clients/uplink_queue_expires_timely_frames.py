#!/usr/bin/python3
"""After an uplink queue at its connection's start, a viewer discards timely frames for seconds.

With --control, the queue starts 1 s later, when the connection has its first clock samples.
"""

import time

from harness import IS_CONTROL, AccessLink, Application, Deployment, run_test

OBSERVATION_S = 5


def measure_first_frame(directory):
    deployment = Deployment(directory)
    link = AccessLink(round_trip_ms=60, up_delay_ms=0 if IS_CONTROL else 450)
    Application(directory, "publisher").send_command(
        "create_publisher", "publisher", stream="show", edges=deployment.edges[2:],
        token=deployment.create_token("show"), bitrate_bps=1e6,
    )  # fmt: skip
    viewer = Application(directory, "viewer", link.prefix)
    time.sleep(1)
    viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges)
    if IS_CONTROL:
        time.sleep(1)
        link.set_parameters(up_delay_ms=450)
    time.sleep(1.7)
    link.set_parameters(up_delay_ms=0)
    start_time = time.monotonic()
    time.sleep(OBSERVATION_S)
    times = [event["time"] - start_time for event in viewer.read_events(kind="frame")]
    wait_s = min((value for value in times if value > 0), default=OBSERVATION_S)
    return wait_s > 1.5, f"the next frame came {wait_s:.2f} s after the end of the queue"


run_test(measure_first_frame)
