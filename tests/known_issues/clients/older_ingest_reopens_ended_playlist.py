#!/usr/bin/python3
"""The loss of its cell reopens, without a timeout, a broadcast that ended at a 0.3.0 ingest node.

--control runs the tested build on every node.
"""

import time
import urllib.request
from pathlib import Path

from harness import IS_CONTROL, ZEPHYR, Deployment, create_clip, run_shell, run_test, wait_until

RELEASED_BINARY = Path(__file__).resolve().parents[3] / "build/released/8b53ca3/zephyr"


class MixedDeployment(Deployment):
    def start_relay(self, index):
        super().start_relay(index, ZEPHYR if IS_CONTROL or index == 3 else RELEASED_BINARY)


def check_playlist_end(directory):
    deployment = MixedDeployment(directory, regions=("asia", "asia", "asia", "europe"))

    def has_playlist_ended():
        url = f"{deployment.http_urls[3]}/replay/show/index.m3u8"
        return b"#EXT-X-ENDLIST" in urllib.request.urlopen(url, timeout=15).read()

    clip = create_clip(directory / "clip.flv", 8, 1, 200)
    url = f"rtmp://{deployment.hosts[2]}/live/show?token={deployment.create_token('show')}"
    run_shell(f"ffmpeg -nostdin -v fatal -re -i {clip} -c copy -f flv '{url}'")
    wait_until(has_playlist_ended, "the playlist has ended")
    time.sleep(3)
    for index in range(3):
        deployment.relays[index].kill()
    time.sleep(45)
    has_ended = has_playlist_ended()
    return not has_ended, f"EXT-X-ENDLIST is present 45 s after the loss of the cell: {has_ended}"


run_test(check_playlist_end)
