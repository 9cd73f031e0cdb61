#!/usr/bin/python3
"""At a planned drain, a QUIC viewer of a lower rendition waits at most 1 s for a frame.

Six viewers have downlinks of 0.7 to 1.2 Mbit/s, and get 0.5 of a stream's 3 Mbit/s.
With --control, the downlinks carry the top rendition.
"""

import itertools
import signal
import time

from harness import IS_CONTROL, AccessLink, Application, Deployment, run_test

ADAPTATION_S = 12
OBSERVATION_S = 6


def measure_longest_stall(directory):
    deployment = Deployment(directory)
    Application(directory, "publisher").send_command(
        "create_publisher",
        "publisher",
        stream="show",
        edges=deployment.edges[:1],
        token=deployment.create_token("show"),
        rendition_shares=[1, 0.4, 0.15],
    )
    viewers = []
    for number in range(1, 7):
        rate_mbps = 20 if IS_CONTROL else 0.6 + number / 10
        link = AccessLink(number, down_mbps=rate_mbps, round_trip_ms=60)
        viewer = Application(directory, f"viewer{number}", link.prefix, "quic")
        viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges[1:])
        viewers.append(viewer)
    time.sleep(ADAPTATION_S)
    drain_time = time.monotonic()
    deployment.relays[1].send_signal(signal.SIGTERM)
    time.sleep(OBSERVATION_S)
    end_time = time.monotonic()
    stalls_s = []
    for viewer in viewers:
        arrival_times = (event["time"] for event in viewer.read_events(kind="frame"))
        times = [drain_time, *(t for t in arrival_times if drain_time < t < end_time), end_time]
        stalls_s.append(round(max(end - start for start, end in itertools.pairwise(times)), 2))
    return max(stalls_s) > 1, f"the viewers' longest stalls are {stalls_s} s"


run_test(measure_longest_stall)
