#!/usr/bin/python3
"""The edge of an HTTP-FLV viewer pauses for 1 s at an RTMP takeover, which then takes over 2 s.

--control leaves out the pause.
"""

import signal
import time

from harness import IS_CONTROL, Deployment, run_test, wait_until
from media_tools import FlvViewer, create_source, list_frames, start_publisher


def measure_takeover_stall(directory):
    deployment = Deployment(directory)
    source = create_source(directory / "source.flv", 20, keyframe_interval=60)
    token = deployment.create_token("show")
    viewer = FlvViewer("show", http_url=deployment.http_urls[2])
    start_publisher(deployment, "rtmp", "10.0.0.2", "show", source)
    wait_until(lambda: len(list_frames(viewer.tags, 9)) > 60, "the viewer has 60 frames")
    if not IS_CONTROL:
        deployment.relays[2].send_signal(signal.SIGSTOP)
    start_publisher(deployment, "rtmp", "10.0.0.1", "show", source, token=token)
    time.sleep(1)
    deployment.relays[2].send_signal(signal.SIGCONT)
    time.sleep(4)
    times = [frame.arrival_time for frame in list_frames(viewer.tags, 9)[50:]]
    stall_s = max(later - earlier for earlier, later in zip(times, [*times[1:], time.monotonic()]))
    return stall_s > 2, f"no video for {stall_s:.2f} s at the takeover"


run_test(measure_takeover_stall)
