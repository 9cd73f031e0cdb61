#!/usr/bin/python3
"""ffprobe 5.1 crashes at the `onFlowState` or `onGap` tag of RTMP after an ingest edge fails.

With --control, the edge keeps running.
"""

import subprocess
import time

from harness import IS_CONTROL, Deployment, create_clip, run_test, start_process


def run_ffprobe(directory):
    clip = create_clip(directory / "clip.flv", 5, 1, 300)
    deployment = Deployment(directory)
    url = f"rtmp://{deployment.hosts[2]}:1935/live/show"
    command = f"ffprobe -v quiet -analyzeduration 500000 -count_frames -show_streams {url}"
    viewer = start_process(command.split(), stdout=subprocess.DEVNULL)
    deployment.start_command("publisher", "publish", "show", clip, edges=deployment.edges[:2])
    time.sleep(3)
    if not IS_CONTROL:
        deployment.relays[0].kill()
    exit_code = viewer.wait(30)
    return exit_code < 0, f"ffprobe exited with {exit_code}"


run_test(run_ffprobe)
