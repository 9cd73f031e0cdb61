#!/usr/bin/python3
"""A native viewer of 1 Mbit/s stays on UDP that is limited to 0.3 Mbit/s, although TCP is free.

--control leaves out the limit.
"""

import time

from harness import IS_CONTROL, AccessLink, Application, Deployment, run_test, wait_until

OBSERVATION_S = 5


def count_frames_behind_byte_limit(directory):
    deployment = Deployment(directory)
    link = AccessLink(round_trip_ms=40)
    Application(directory, "publisher").send_command(
        "create_publisher", "publisher", stream="show", edges=deployment.edges,
        token=deployment.create_token("show"), bitrate_bps=1e6,
    )  # fmt: skip
    viewer = Application(directory, "viewer", prefix=link.prefix)
    viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges)

    def count_video_frames():
        frames = viewer.read_events("viewer", "frame")
        return sum(frame["track"] == 0 and frame["is_decodable"] for frame in frames)

    wait_until(lambda: count_video_frames() > 30, "the viewer has 30 frames")
    if not IS_CONTROL:
        link.set_parameters(udp_mbps=0.3)
    time.sleep(4)
    start_count = count_video_frames()
    time.sleep(OBSERVATION_S)
    count = count_video_frames() - start_count
    return count < 24 * OBSERVATION_S, f"{count} of {30 * OBSERVATION_S} frames were decodable"


run_test(count_frames_behind_byte_limit)
