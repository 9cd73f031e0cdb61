#!/usr/bin/python3
"""With one region, the loss of the ingest node must not renumber a reloaded playlist.

The RTMP encoder reconnects to another edge. --control restarts the killed node after 5 s.
"""

import time

from harness import IS_CONTROL, Deployment, run_test, start_process
from media_tools import create_source
from playlist_tools import Player


def reload_playlist(directory):
    deployment = Deployment(directory, ["asia"] * 3)
    source = create_source(directory / "source.flv", 10)
    token = deployment.create_token("show")
    player = Player("show")

    def start_encoder(index, rate):
        return start_process(
            f"ffmpeg -v quiet -nostdin -readrate {rate} -stream_loop -1 -i {source} -c copy -f flv"
            f" rtmp://{deployment.hosts[index]}/live/show?token={token}".split()
        )

    def poll_playlist(duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            player.reload_playlist(deployment.http_urls[2])
            time.sleep(0.3)

    # Ten times real time only shortens the test.
    encoder = start_encoder(0, 10)
    poll_playlist(10)
    deployment.relays[0].kill()
    deployment.relays[0].wait()
    encoder.kill()
    start_encoder(1, 1)
    poll_playlist(5)
    if IS_CONTROL:
        deployment.start_relay(0)
    poll_playlist(36)
    print([row for row in player.history if row[0] > 9.3])
    assert player.entries and player.history[-1][2:] != (503,), player.history
    return bool(player.violations), str(player.violations)


run_test(reload_playlist)
