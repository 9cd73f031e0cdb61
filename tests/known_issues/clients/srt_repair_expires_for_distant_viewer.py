#!/usr/bin/python3
"""A frame whose SRT retransmission takes over 200 ms expires on its way to a distant viewer.

--control has an uplink without loss.
"""

import time

from harness import (
    IS_CONTROL,
    AccessLink,
    Application,
    Deployment,
    create_clip,
    run_test,
    wait_until,
)
from media_tools import start_publisher

OBSERVATION_S = 10


def count_frames_of_lossy_uplink(directory):
    deployment = Deployment(directory)
    clip = create_clip(directory / "clip.flv", 30, 2, 2000)
    uplink = AccessLink(1, round_trip_ms=200)
    # The library charges a frame for the whole round trip, as a path of 175 ms would.
    viewer = Application(directory, "viewer", prefix=AccessLink(2, round_trip_ms=175).prefix)
    viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges[:1])
    start_publisher(deployment, "srt", deployment.hosts[0], "show", clip, prefix=uplink.prefix)

    def count_video_frames():
        frames = viewer.read_events("viewer", "frame")
        return sum(frame["track"] == 0 and frame["is_decodable"] for frame in frames)

    wait_until(lambda: count_video_frames() > 30, "the viewer has 30 frames")
    uplink.set_parameters(up_loss=0 if IS_CONTROL else 0.05)
    start_count = count_video_frames()
    time.sleep(OBSERVATION_S)
    count = count_video_frames() - start_count
    return count < 29 * OBSERVATION_S, f"{count} of {30 * OBSERVATION_S} frames were decodable"


run_test(count_frames_of_lossy_uplink)
