#!/usr/bin/python3
"""A native viewer leaves UDP that is limited to 30 packets per second, since TCP is free.

--control leaves out the limit.
"""

import time

from harness import IS_CONTROL, AccessLink, Application, Deployment, run_test, wait_until
from media_tools import create_source, start_publisher

OBSERVATION_S = 10


def count_frames_behind_rate_limit(directory):
    deployment = Deployment(directory)
    source = create_source(directory / "source.flv", 40)
    link = AccessLink(round_trip_ms=40)
    start_publisher(deployment, "rtmp", "10.0.0.1", "show", source)
    viewer = Application(directory, "viewer", prefix=link.prefix)
    viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges)

    def count_video_frames():
        frames = viewer.read_events("viewer", "frame")
        return sum(frame["track"] == 0 and frame["is_decodable"] for frame in frames)

    wait_until(lambda: count_video_frames() > 60, "the viewer has 60 frames")
    if not IS_CONTROL:
        link.set_parameters(udp_packets_per_second=30)
    time.sleep(3)
    start_count = count_video_frames()
    time.sleep(OBSERVATION_S)
    count = count_video_frames() - start_count
    return count < 15 * OBSERVATION_S, f"{count} of {30 * OBSERVATION_S} frames were decodable"


run_test(count_frames_behind_rate_limit)
