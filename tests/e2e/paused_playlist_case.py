#!/usr/bin/python3
"""With one region, a reloaded playlist must regain no entry when a store returns after 40 s.

The broadcast is paused meanwhile. --control has no pause.
"""

import signal
import subprocess
import time

from harness import IS_CONTROL, Deployment, run_test, start_process
from media_tools import create_source
from playlist_tools import Player


def reload_playlist(directory):
    deployment = Deployment(directory, ["asia"] * 3)
    source = create_source(directory / "source.flv", 10)
    command = f"ffmpeg -v error -nostdin -re -stream_loop -1 -i {source} -c copy -f flv -"
    encoder = start_process(command.split(), stdout=subprocess.PIPE)
    deployment.start_command("publish", "publish", "show", "-", stdin=encoder.stdout)
    player = Player("show")

    def poll_playlist(duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            player.reload_playlist(deployment.http_urls[2])
            time.sleep(0.3)

    time.sleep(8)
    deployment.relays[0].terminate()
    deployment.relays[0].wait()
    deployment.start_relay(0)
    time.sleep(8)
    poll_playlist(3)
    if not IS_CONTROL:
        encoder.send_signal(signal.SIGSTOP)
    deployment.relays[0].terminate()
    deployment.relays[0].wait()
    poll_playlist(40)
    deployment.start_relay(0)
    poll_playlist(8)
    print(player.history)
    assert player.entries and player.history[-1][2:] != (503,), player.history
    return bool(player.violations), str(player.violations)


run_test(reload_playlist)
