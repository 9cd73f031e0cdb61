#!/usr/bin/python3
"""A planned drain loses a round trip of frames of a publisher that takes keyframe requests.

With --control, the publisher takes none, so it moves at a keyframe.
"""

import time

from harness import IS_CONTROL, AccessLink, Application, Deployment, run_test, wait_until


def drain_edge(directory):
    deployment = Deployment(directory)
    publisher = Application(directory, "publisher", AccessLink(round_trip_ms=100).prefix)
    viewer = Application(directory, "viewer")
    viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges[2:])
    publisher.send_command(
        "create_publisher", "publisher", stream="show", edges=deployment.edges[:2],
        token=deployment.create_token("show"), bitrate_bps=1e6, keyframe_interval=30,
        takes_keyframe_requests=not IS_CONTROL,
    )  # fmt: skip
    wait_until(lambda: viewer.read_events(kind="frame"), "the viewer has a frame")
    time.sleep(3)
    address = publisher.read_events(kind="edge_change")[-1]["value"]
    relay = deployment.relays[deployment.edges.index(address)]
    start_time = time.monotonic()
    time.sleep(0.5)
    relay.terminate()
    relay.wait(30)
    time.sleep(1)
    frames = [event for event in viewer.read_events(kind="frame") if event["time"] > start_time]
    if len({tuple(frame["epoch"]) for frame in frames}) < 2:
        raise RuntimeError(f"the publisher did not leave the draining edge {address}")
    ids = {frame["id"] for frame in frames}
    lost_count = max(ids) - min(ids) + 1 - len(ids)
    return lost_count > 0, f"{lost_count} frames never reached the viewer"


run_test(drain_edge)
