#!/usr/bin/python3
"""One region: a crash of the edge loses all frames since a slow uplink's oldest dropped frame.

Audio is not dropped, so each audio frame has reached the edge. --control has a fast uplink.
"""

import subprocess
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    ZEPHYR,
    AccessLink,
    Deployment,
    create_clip,
    read_flv_frames,
    run_test,
)

BROADCAST_S = 18
# The open segment, and the start of the publisher.
MAX_LOSS_S = 8


def check_recording(directory: Path) -> tuple[bool, str]:
    deployment = Deployment(directory, regions=("asia",))
    source = create_clip(directory / "source.flv", BROADCAST_S + 5, 1, 1000)
    link = AccessLink()
    publisher = deployment.start_command("publish", "publish", "show", source, prefix=link.prefix)
    time.sleep(5)
    if not IS_CONTROL:
        link.set_parameters(up_mbps=0.6)
    time.sleep(BROADCAST_S - 5)
    deployment.relays[0].kill()
    deployment.relays[0].wait()
    publisher.kill()
    print(publisher.read_log()[-400:])
    deployment.start_relay(0)
    time.sleep(5)
    replay_path = directory / "replay.flv"
    subprocess.run(
        [ZEPHYR, "replay", "show", f"--edge={deployment.edges[0]}", "-o", replay_path], check=True
    )
    with replay_path.open("rb") as file:
        recorded_s = max(frame[2] for frame in read_flv_frames(file)) / 1000
    return (
        recorded_s < BROADCAST_S - MAX_LOSS_S,
        f"the recording has {recorded_s:.1f} s of {BROADCAST_S} s",
    )


run_test(check_recording)
