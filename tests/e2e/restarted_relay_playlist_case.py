#!/usr/bin/python3
"""Restarts of a lone relay must not shorten the reloaded playlist of a fast publisher.

--control has no restart.
"""

import subprocess
import time

from harness import IS_CONTROL, Deployment, run_test, start_process
from media_tools import create_source
from playlist_tools import Player


def reload_playlist(directory):
    deployment = Deployment(directory, ["asia"])
    source = create_source(directory / "source.flv", 10)
    command = f"ffmpeg -v error -nostdin -readrate 12 -stream_loop -1 -i {source} -c copy -f flv -"
    encoder = start_process(command.split(), stdout=subprocess.PIPE)
    deployment.start_command("publish", "publish", "show", "-", stdin=encoder.stdout)
    player = Player("show")

    def poll_playlist(duration_s, predicate=lambda: False):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline and not predicate():
            player.reload_playlist(deployment.http_urls[0])
            time.sleep(0.02)

    poll_playlist(8)
    for _ in range(3):
        if not IS_CONTROL:
            deployment.relays[0].terminate()
            poll_playlist(20, lambda: deployment.relays[0].poll() is not None)
            time.sleep(1)
            deployment.start_relay(0)
        poll_playlist(8)
    assert player.entries and player.history[-1][2:] != (503,), player.history
    return bool(player.violations), str(player.violations)


run_test(reload_playlist)
