#!/usr/bin/python3
"""A network change of 0.3 to 0.6 s moves viewers to a distant edge, where they stay.

With --control, each device changes its address without an interval that has none.
"""

import time

from harness import IS_CONTROL, AccessLink, Application, Deployment, run_test, wait_until

ROUND_TRIPS_MS = (30, 180, 280)
OFFLINE_DURATIONS_S = (0.3, 0.4, 0.5, 0.6)
OBSERVATION_S = 10


def change_networks(directory):
    deployment = Deployment(directory)
    Application(directory, "publisher").send_command(
        "create_publisher", "publisher", stream="show", edges=deployment.edges,
        token=deployment.create_token("show"), bitrate_bps=5e5,
    )  # fmt: skip
    viewers = []
    for number, duration_s in enumerate(OFFLINE_DURATIONS_S, 1):
        link = AccessLink(number, host_round_trip_ms=dict(zip(deployment.hosts, ROUND_TRIPS_MS)))
        viewer = Application(directory, f"viewer{number}", link.prefix)
        viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges)
        wait_until(lambda: viewer.read_events(kind="frame"), f"viewer {number} has a frame")
        time.sleep(1)
        if IS_CONTROL:
            link.run_shell(
                f"ip -4 address flush dev {link.device};"
                f"ip address add 10.{number}.0.3/8 dev {link.device}"
            )
        else:
            link.remove_address()
            time.sleep(duration_s)
            link.add_address(3)
        viewers.append(viewer)
    time.sleep(OBSERVATION_S)
    edges = [viewer.read_events(kind="edge_change")[-1]["value"] for viewer in viewers]
    round_trips_ms = [ROUND_TRIPS_MS[deployment.edges.index(edge)] for edge in edges]
    return max(round_trips_ms) > ROUND_TRIPS_MS[0], f"the round trips are {round_trips_ms} ms"


run_test(change_networks)
