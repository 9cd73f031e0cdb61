#!/usr/bin/python3
"""The hang of an edge stalls viewers for over 1 s if their publisher's round trip is 350 ms.

--control has a round trip of 150 ms.
"""

import itertools
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, AccessLink, Application, Deployment, run_test, wait_until


def measure_frame_stall(directory: Path) -> tuple[bool, str]:
    deployment = Deployment(directory)
    link = AccessLink(round_trip_ms=150 if IS_CONTROL else 350)
    Application(directory, "publisher", prefix=link.prefix).send_command(
        "create_publisher", "publisher", stream="show", edges=deployment.edges,
        token=deployment.create_token("show"), bitrate_bps=3e5,
    )  # fmt: skip
    viewer = Application(directory, "viewer")
    viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges[2:])
    wait_until(lambda: len(viewer.read_events(kind="frame")) > 200, "the viewer has 200 frames")
    deployment.relays[0].send_signal(signal.SIGSTOP)
    time.sleep(4)
    times = [frame["time"] for frame in viewer.read_events(kind="frame")[199:]] + [time.monotonic()]
    stall_s = max(later - earlier for earlier, later in itertools.pairwise(times))
    return stall_s > 1, f"the longest stall is {stall_s:.2f} s"


run_test(measure_frame_stall)
