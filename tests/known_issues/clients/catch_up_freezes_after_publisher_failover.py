#!/usr/bin/python3
"""After its publisher's site fails, a viewer that catches up waits for the next scheduled keyframe.

With --control, the publisher takes keyframe requests.
"""

import time

from harness import IS_CONTROL, Application, Deployment, run_test, wait_until

KEYFRAME_INTERVAL_S = 5


def fail_ingest_site(directory):
    def list_pictures():
        frames = viewer.read_events(kind="frame")
        return [frame for frame in frames if frame["track"] == 0 and frame["is_decodable"]]

    deployment = Deployment(directory, regions=3 * ["asia"])
    publisher, viewer = Application(directory, "publisher"), Application(directory, "viewer")
    viewer.send_command(
        "create_viewer", "viewer", stream="show", edges=deployment.edges[2:],
        accepts_decode_only=True, uses_catch_up=True,
    )  # fmt: skip
    publisher.send_command(
        "create_publisher", "publisher", stream="show", edges=deployment.edges[:2],
        token=deployment.create_token("show"), bitrate_bps=5e5,
        keyframe_interval=30 * KEYFRAME_INTERVAL_S, takes_keyframe_requests=IS_CONTROL,
        has_fixed_keyframes=not IS_CONTROL,
    )  # fmt: skip
    wait_until(list_pictures, "the viewer has a picture")
    time.sleep(1)
    address = publisher.read_events(kind="edge_change")[-1]["value"]
    deployment.relays[deployment.edges.index(address)].kill()
    failure_time = time.monotonic()
    time.sleep(KEYFRAME_INTERVAL_S + 1)
    times = [failure_time, *(f["time"] for f in list_pictures() if f["time"] > failure_time)]
    stall_s = max(later - earlier for earlier, later in zip(times, [*times[1:], time.monotonic()]))
    return stall_s > 1, f"the viewer had no decodable picture for {stall_s:.2f} s"


run_test(fail_ingest_site)
