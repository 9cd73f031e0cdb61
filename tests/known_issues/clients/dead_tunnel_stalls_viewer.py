#!/usr/bin/python3
"""A native viewer whose session has left limited UDP survives a change of its address.

--control keeps the address.
"""

import time

from harness import IS_CONTROL, AccessLink, Application, Deployment, run_test, wait_until
from media_tools import create_source, start_publisher

OBSERVATION_S = 6


def count_frames_after_address_change(directory):
    deployment = Deployment(directory)
    source = create_source(directory / "source.flv", 40)
    link = AccessLink(round_trip_ms=40)
    start_publisher(deployment, "rtmp", "10.0.0.1", "show", source)
    viewer = Application(directory, "viewer", prefix=link.prefix)
    viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges)

    def count_frames():
        return len(viewer.read_events("viewer", "frame"))

    wait_until(lambda: count_frames() > 60, "the viewer has 60 frames")
    link.set_parameters(udp_packets_per_second=30)
    time.sleep(5)
    if not IS_CONTROL:
        link.remove_address()
        link.add_address(3)
    time.sleep(0.5)
    start_count = count_frames()
    time.sleep(OBSERVATION_S)
    count = count_frames() - start_count
    return count < 15 * OBSERVATION_S, f"{count} frames arrived in {OBSERVATION_S} s"


run_test(count_frames_after_address_change)
