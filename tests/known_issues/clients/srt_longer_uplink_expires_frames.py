#!/usr/bin/python3
"""After an SRT publisher's uplink has become 1 s longer, its frames expire as they arrive.

--control leaves the uplink as it is.
"""

import time

from harness import IS_CONTROL, AccessLink, Deployment, run_test, wait_until
from media_tools import FlvViewer, create_source, list_frames, start_publisher

OBSERVATION_S = 4


def count_frames_on_longer_uplink(directory):
    deployment = Deployment(directory)
    source = create_source(directory / "source.ts", 30)
    link = AccessLink()
    viewer = FlvViewer("show", http_url=deployment.http_urls[0])
    publisher = start_publisher(deployment, "srt", "10.0.0.1", "show", source, prefix=link.prefix)
    wait_until(lambda: len(list_frames(viewer.tags, 9)) > 30, "the viewer has 30 frames")
    if not IS_CONTROL:
        link.set_parameters(round_trip_ms=2020)
    time.sleep(3)
    start_count = len(list_frames(viewer.tags, 9))
    time.sleep(OBSERVATION_S)
    if publisher.poll() is not None:
        raise RuntimeError(f"the publisher exited with {publisher.returncode}")
    count = len(list_frames(viewer.tags, 9)) - start_count
    return count < 15 * OBSERVATION_S, f"{count} of {30 * OBSERVATION_S} video frames arrived"


run_test(count_frames_on_longer_uplink)
