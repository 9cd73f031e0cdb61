#!/usr/bin/python3
"""With one region, the frames around a native publisher's lost connection are never recorded.

--control has two regions, so that the publisher uploads its unacknowledged segments.
"""

import subprocess
import time

from harness import (
    IS_CONTROL,
    ZEPHYR,
    AccessLink,
    Deployment,
    create_clip,
    read_flv_frames,
    run_test,
)


def count_frames(path):
    with path.open("rb") as file:
        return len(list(read_flv_frames(file)))


def count_recorded_frames(directory):
    deployment = Deployment(directory, regions=("asia", "europe" if IS_CONTROL else "asia"))
    source = create_clip(directory / "source.flv", 12, 1, 1500)
    link = AccessLink()
    publisher = deployment.start_command(
        "publish", "publish", "show", source, edges=deployment.edges[:1], prefix=link.prefix
    )
    time.sleep(3)
    link.set_parameters(up_loss=1)
    time.sleep(4)
    link.set_parameters(up_loss=0)
    exit_code = publisher.wait(60)
    print(publisher.read_log())
    time.sleep(2)
    replay_path = directory / "replay.flv"
    subprocess.run(
        [ZEPHYR, "replay", "show", f"--edge={deployment.edges[0]}", "-o", replay_path], check=True
    )
    recorded_count, sent_count = count_frames(replay_path), count_frames(source)
    return (
        recorded_count < sent_count,
        f"the recording has {recorded_count} of {sent_count} frames; exit code {exit_code}",
    )


run_test(count_recorded_frames)
