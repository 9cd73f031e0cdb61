#!/usr/bin/env python3
"""Measures what a viewer can decode in time when the publisher is behind a bad uplink.

Each contestant publishes the same clip, which takes no feedback, through its own `zephyr shape`.
A contestant is rtmp, tcp, quic, or the path of another build, whose `publish` is then measured.
"""

import argparse
import contextlib
import os
import pathlib
import statistics
import subprocess
import tempfile
import threading
import time
from typing import IO

from last_mile_media import (
    AUDIO_TAG,
    DEADLINE_S,
    FLV_HEADER,
    VIDEO_TAG,
    Arrivals,
    Tag,
    count_broken_frames,
    load_clip,
    loop_clip,
    measure_delays,
)
from last_mile_servers import ZephyrServer, enter_network_namespace
from last_mile_viewers import Run, read_flv_fingerprints

DIP = "changes=[{at_s = 8.5, uplink_mbps = 1}, {at_s = 13.5, uplink_mbps = 4}]"
# The settings of the shaper, and the time in the clip, of a keyframe, from which frames count.
UPLINKS = {
    "dip": (["rate_mbps=4", DIP], 16),
    "slow": (["rate_mbps=2.8"], 6),
    "stalls": (["rate_mbps=12", "stall_ms=300", "stall_interval_s=5"], 6),
    "lossy": (["rate_mbps=12", "jitter_ms=10", "loss_percent=1"], 6),
}
SERVER_START_S = 3
DRAIN_S = 1


class Contestant:
    """One publisher and its viewer."""

    def __init__(self, server: ZephyrServer, uplink: str, name: str, index: int) -> None:
        self.uplink = uplink
        self.label = f"{uplink} | {name}"
        self.arrivals: Arrivals = []
        self.sent: list[tuple[Tag, float]] = []
        stream = f"show{index}"
        if name == "rtmp":
            url = f"{server.ingest['rtmp_url']}/live/{stream}"
            command = ["curl", "--silent", "--upload-file", "-", url]
        else:
            binary, options = (server.binary, [f"--transport={name}"])
            if name not in ("tcp", "quic"):
                binary, options = os.path.abspath(name), []
            command = [binary, "publish", stream, "-", f"--edge={server.ingest['native_address']}"]
            command += options
        watch = [server.binary, "watch", stream, f"--edge={server.edge['native_address']}"]
        viewer = server.run.start_process([*watch, "--follow", "-o", "-"], stdout=subprocess.PIPE)
        server.run.shape_options = [f"--set={each}" for each in UPLINKS[uplink][0]]
        server.run.shape_options.append("--set=round_trip_ms=60")
        _, publisher = server.run.start_shaped_process(
            command, server.arguments.seed, stdin=subprocess.PIPE, bufsize=0
        )
        duration_s = server.arguments.duration_s
        self.sent = [
            (tag, time.time() + tag.time_ms / 1000) for tag in list_tags(duration_s + DRAIN_S)
        ]
        threading.Thread(target=self.feed_publisher, args=[publisher.stdin], daemon=True).start()
        threading.Thread(target=self.record_arrivals, args=[viewer.stdout], daemon=True).start()

    def feed_publisher(self, pipe: IO[bytes]) -> None:
        """A tag that waits for a blocked pipe keeps its capture time."""
        header = FLV_HEADER
        with contextlib.suppress(BrokenPipeError, ValueError):
            for tag, capture_time_s in self.sent:
                time.sleep(max(0, capture_time_s - time.time()))
                pipe.write(header + tag.encode_flv())
                header = b""

    def record_arrivals(self, stream: IO[bytes]) -> None:
        for fingerprint in read_flv_fingerprints(stream):
            self.arrivals.append((fingerprint, time.time()))

    def format_row(self, duration_s: float) -> str:
        start_s = UPLINKS[self.uplink][1]
        sent = [each for each in self.sent if start_s <= each[0].time_ms / 1000 < duration_s]
        video = measure_delays(sent, self.arrivals, VIDEO_TAG)
        audio = measure_delays(sent, self.arrivals, AUDIO_TAG)
        audio_share = statistics.mean(delay_s <= DEADLINE_S for _, delay_s in audio)
        video_share = 1 - count_broken_frames(video) / len(video)
        return f"| {self.label} | {video_share:.1%} | {audio_share:.1%} |"


def list_tags(duration_s: float) -> list[Tag]:
    tags = []
    for tag in loop_clip(load_clip(uses_opus=False)):
        if tag.time_ms > 1000 * duration_s:
            break
        tags.append(tag)
    return tags


def compare_contestants(run: Run, arguments: argparse.Namespace) -> None:
    server = ZephyrServer(run, arguments, [])
    time.sleep(SERVER_START_S)
    pairs = [(uplink, name) for uplink in arguments.uplinks for name in arguments.contestants]
    contestants = [Contestant(server, *pair, index) for index, pair in enumerate(pairs)]
    time.sleep(arguments.duration_s + DRAIN_S)
    print("| Uplink | Publisher | Decodable video | Audio on time |\n" + "| --- " * 4 + "|")
    for contestant in contestants:
        print(contestant.format_row(arguments.duration_s))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("contestants", nargs="*", default=["rtmp", "tcp", "quic"])
    parser.add_argument("--uplinks", nargs="+", default=list(UPLINKS), choices=UPLINKS)
    parser.add_argument("--backbone-delay-ms", type=float, default=20)
    parser.add_argument("--duration-s", type=float, default=56)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    parser.set_defaults(route=None)
    arguments = parser.parse_args()
    enter_network_namespace(arguments.is_isolated)
    load_clip(uses_opus=False)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        compare_contestants(Run(stack, pathlib.Path(directory), []), arguments)


if __name__ == "__main__":
    main()
