#!/usr/bin/python3
"""A native viewer with a round trip of 600 ms gets no frame, although frames take only 300 ms.

--control has a round trip of 200 ms.
"""

from harness import IS_CONTROL, AccessLink, Deployment, run_test, wait_until
from media_tools import FlvViewer, create_source, list_frames, start_publisher


def check_frame_arrival(directory):
    deployment = Deployment(directory)
    source = create_source(directory / "source.flv", 30)
    link = AccessLink(round_trip_ms=200 if IS_CONTROL else 600)
    start_publisher(deployment, "rtmp", "10.0.0.1", "show", source)
    local_viewer = FlvViewer("show", http_url=deployment.http_urls[0])
    wait_until(lambda: list_frames(local_viewer.tags, 9), "the stream is live")
    viewer = deployment.start_command(
        "watch", "watch", "show", "--duration-s", "10", prefix=link.prefix
    )
    exit_code = viewer.wait(30)
    last_line = viewer.read_log().splitlines()[-1]
    if exit_code != 0 and "received no frame" not in last_line:
        raise RuntimeError(f"zephyr watch exited with {exit_code}: {last_line}")
    return exit_code != 0, last_line


run_test(check_frame_arrival)
