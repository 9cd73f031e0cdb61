#!/usr/bin/python3
"""A planned drain loses a group of pictures if the claim at the next edge takes 700 ms.

--control has a next edge with a round trip of 100 ms.
"""

import signal
import time

from harness import (
    IS_CONTROL,
    AccessLink,
    Deployment,
    create_clip,
    read_flv_frames,
    run_test,
    wait_until,
)
from media_tools import FlvViewer, list_frames


def count_lost_pictures(directory):
    deployment = Deployment(directory, settings=["node.drain_timeout_s=6"])
    clip = create_clip(directory / "clip.flv", 12, 2, 300)
    link = AccessLink(host_round_trip_ms={deployment.hosts[1]: 100 if IS_CONTROL else 700})
    viewer = FlvViewer("show", http_url=deployment.http_urls[2])
    publisher = deployment.start_command(
        "publish", "publish", "show", clip, edges=deployment.edges[:2], prefix=link.prefix
    )
    wait_until(lambda: len(list_frames(viewer.tags, 9)) > 70, "the viewer has 70 frames")
    deployment.relays[0].send_signal(signal.SIGTERM)
    if publisher.wait(40) != 0:
        raise RuntimeError(publisher.read_log())
    time.sleep(1)
    received = {tag.body for tag in list_frames(viewer.tags, 9)}
    with clip.open("rb") as file:
        pictures = [frame[3] for frame in read_flv_frames(file) if frame[0] == "video"]
    count = sum(body not in received for body in pictures[60:])
    return count > 0, f"the viewer lost {count} pictures"


run_test(count_lost_pictures)
