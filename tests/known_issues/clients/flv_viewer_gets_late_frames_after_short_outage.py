#!/usr/bin/python3
"""An HTTP-FLV viewer whose downlink fails for 0.5 s then receives frames that are over 500 ms old.

--control leaves out the outage.
"""

import time

from harness import IS_CONTROL, AccessLink, Deployment, run_test, wait_until
from media_tools import FlvViewer, create_source, enter_namespace, list_frames, start_publisher


def measure_frame_age(directory):
    deployment = Deployment(directory)
    source = create_source(directory / "source.flv", 20)
    link = AccessLink()
    start_publisher(deployment, "rtmp", "10.0.0.1", "show", source)
    enter_namespace(link)
    viewer = FlvViewer("show", http_url=deployment.http_urls[1])
    wait_until(lambda: len(list_frames(viewer.tags, 9)) > 60, "the viewer has 60 frames")
    link.set_parameters(down_loss=0 if IS_CONTROL else 1)
    time.sleep(0.5)
    link.set_parameters(down_loss=0)
    time.sleep(5)
    # The publisher sends in real time, so the fastest frame bounds the age of the others.
    frames = list_frames(viewer.tags, 9)[45:]
    offsets_s = [frame.arrival_time - frame.timestamp_ms / 1000 for frame in frames]
    age_s = max(offsets_s) - min(offsets_s)
    return age_s > 0.55, f"the oldest frame arrived after at least {age_s:.2f} s"


run_test(measure_frame_age)
