#!/usr/bin/python3
"""The media of an SRT caller that closes before its edge has read the ticket is not recorded.

Two of the three registrars, which have just recovered, are paused for 2 s while the caller sends a
file of 0.5 s.
--control pauses none.
"""

import signal
import time

from harness import IS_CONTROL, Deployment, read_flv_frames, run_test, wait_until
from media_tools import create_source, start_publisher

PAUSE_S = 2
PICTURE_COUNT = 15


def count_recorded_pictures(directory):
    deployment = Deployment(directory)
    for index in (1, 2):
        deployment.relays[index].kill()
        deployment.relays[index].wait()
        deployment.start_relay(index)
        wait_until(lambda: deployment.is_healthy(index), f"relay {index} is healthy", 30)
    source = create_source(directory / "source.ts", PICTURE_COUNT / 30)
    paused_relays = [] if IS_CONTROL else [deployment.relays[1], deployment.relays[2]]
    token = deployment.create_token("show")
    for relay in paused_relays:
        relay.send_signal(signal.SIGSTOP)
    publisher = start_publisher(deployment, "srt", deployment.hosts[0], "show", source, token)
    time.sleep(PAUSE_S)
    for relay in paused_relays:
        relay.send_signal(signal.SIGCONT)
    if publisher.wait(20) != 0:
        raise RuntimeError(f"the publisher exited with {publisher.returncode}")
    time.sleep(4)
    replay_path = directory / "replay.flv"
    count = 0
    if deployment.start_command("replay", "replay", "show", "-o", replay_path).wait(60) == 0:
        with replay_path.open("rb") as file:
            count = sum(frame[0] == "video" for frame in read_flv_frames(file))
    is_discarded = "left before its claim was accepted" in (directory / "relay0.log").read_text()
    if count == 0 and not is_discarded:
        raise RuntimeError("the replay is empty, but the edge has logged no discarded frame")
    return is_discarded, f"the recording has {count} of {PICTURE_COUNT} pictures"


run_test(count_recorded_pictures)
