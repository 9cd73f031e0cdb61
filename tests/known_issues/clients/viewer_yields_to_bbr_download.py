#!/usr/bin/python3
"""A native viewer of 3 Mbit/s loses its video to a BBR download on a downlink of 6 Mbit/s.

--control leaves out the download.
"""

import socket
import subprocess
import threading
import time

from harness import (
    IS_CONTROL,
    AccessLink,
    Application,
    Deployment,
    run_test,
    start_process,
    wait_until,
)

OBSERVATION_S = 8


def serve_download(listener):
    connection, _ = listener.accept()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
    while connection.send(bytes(1 << 16)):
        pass


def count_frames_beside_download(directory):
    deployment = Deployment(directory)
    link = AccessLink(round_trip_ms=60, down_mbps=6, down_loss=0.01, queue_ms=250)
    Application(directory, "publisher").send_command(
        "create_publisher", "publisher", stream="show", edges=deployment.edges,
        token=deployment.create_token("show"), bitrate_bps=3e6,
    )  # fmt: skip
    viewer = Application(directory, "viewer", prefix=link.prefix)
    viewer.send_command("create_viewer", "viewer", stream="show", edges=deployment.edges)

    def count_video_frames():
        frames = viewer.read_events("viewer", "frame")
        return sum(frame["track"] == 0 and frame["is_decodable"] for frame in frames)

    wait_until(lambda: count_video_frames() > 30, "the viewer has 30 frames")
    if not IS_CONTROL:
        listener = socket.create_server((deployment.hosts[0], 0))
        threading.Thread(target=serve_download, args=(listener,), daemon=True).start()
        url = "telnet://{}:{}".format(*listener.getsockname())
        start_process([*link.prefix, "curl", "--silent", url], stdout=subprocess.DEVNULL)
    time.sleep(4)
    start_count = count_video_frames()
    time.sleep(OBSERVATION_S)
    count = count_video_frames() - start_count
    return count < 28 * OBSERVATION_S, f"{count} of {30 * OBSERVATION_S} frames were decodable"


run_test(count_frames_beside_download)
