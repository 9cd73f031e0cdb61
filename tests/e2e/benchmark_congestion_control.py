"""Compares TCP congestion controls for HTTP-FLV viewers behind shaped last miles.

Usage: benchmark_congestion_control.py ZEPHYR_BINARY SEED [ALGORITHM...]
Prints the percentage of frames that are decodable within each latency budget. The lower budget is
what a distant site has left of the deadline. Each viewer's route selects its algorithm.
"""

import contextlib
import json
import pathlib
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from typing import Any

from media_tools import encode_file
from network_clients import STREAM, publish_clip
from network_namespaces import Network

PROFILES = {"clean": {"round_trip_ms": 40, "rate_mbps": 30}} | {
    name: {"base": name} for name in ("wifi", "4g", "weak-4g")
}
BUDGETS_MS = (500, 200)
VIEWER_COUNT = 2
DURATION_S = 45
# 3 Mbit/s, with a keyframe of about 90 KB every 2 s.
CLIP_OPTIONS = (
    "-f lavfi -i testsrc2=size=1280x720:rate=30,noise=alls=8 -t 10 -pix_fmt yuv420p -c:v libx264"
    " -preset veryfast -bf 0 -g 60 -sc_threshold 0 -b:v 3M -maxrate 3M -bufsize 900k"
)

# By FLV timestamp: whether the frame is a keyframe, and its arrival time.
Arrivals = dict[str, tuple[bool, float]]


def record_arrivals(address: str) -> Arrivals:
    arrivals: Arrivals = {}
    end_time = time.monotonic() + DURATION_S
    with urllib.request.urlopen(f"http://{address}:8080/live/{STREAM}.flv") as response:
        response.read(13)
        while time.monotonic() < end_time and (header := response.read(11)):
            body = response.read(int.from_bytes(header[1:4], "big") + 4)
            if header[0] == 9 and body[1] == 1:
                arrivals[header[4:8].hex()] = (body[0] >> 4 == 1, time.monotonic())
    return arrivals


def compute_decodable_percent(reference: Arrivals, arrivals: Arrivals, budget_ms: int) -> float:
    """`reference` is from a viewer on the relay's host. Its last 2 s are ignored."""
    frames = list(reference.items())[:-60]
    decodable_count, is_decodable = 0, False
    for timestamp, (is_keyframe, send_time) in frames:
        is_on_time = timestamp in arrivals and arrivals[timestamp][1] - send_time < budget_ms / 1000
        is_decodable = is_on_time and (is_decodable or is_keyframe)
        decodable_count += is_decodable
    return 100 * decodable_count / len(frames)


def compare_algorithms(
    start_process: Callable[..., Any], directory: pathlib.Path, arguments: list[str]
) -> None:
    binary, seed, *algorithms = arguments
    clip = encode_file(directory / "clip.flv", CLIP_OPTIONS)
    network = Network(start_process, binary)
    edge = network.add_host()
    viewers = [(("", ""), edge, "127.0.0.1")]
    for profile, conditions in PROFILES.items():
        for algorithm in (algorithms or ["cubic", "bbr"]) * VIEWER_COUNT:
            host = network.add_host()
            network.connect_hosts(edge, host, **conditions, seed=1000 * int(seed) + len(viewers))
            number = network.link_count
            edge.configure(f"route add 10.0.{number}.2 dev link{number} congctl lock {algorithm}")
            viewers.append(((profile, algorithm), host, f"10.0.{number}.1"))
    subprocess.check_call([binary, "init", directory], stdout=subprocess.DEVNULL)
    edge.start_relay(binary, directory, "auth.anonymous_publish=true")
    time.sleep(1)
    processes = [
        host.start_process([sys.executable, __file__, "--view", address], stdout=subprocess.PIPE)
        for _, host, address in viewers
    ]
    time.sleep(3)
    publish_clip(edge, clip)
    reference, *results = [json.load(process.stdout) for process in processes]
    for (key, _, _), arrivals in sorted(zip(viewers[1:], results), key=lambda row: row[0][0]):
        shares = [compute_decodable_percent(reference, arrivals, each) for each in BUDGETS_MS]
        print(*key, *(f"{share:.0f}" for share in shares), sep="\t")


def main() -> None:
    if sys.argv[1] == "--view":
        json.dump(record_arrivals(sys.argv[2]), sys.stdout)
        return
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:

        def start_process(arguments: list[Any], **options: Any) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen(arguments, **options))
            stack.callback(process.kill)
            return process

        compare_algorithms(start_process, pathlib.Path(directory), sys.argv[1:])


if __name__ == "__main__":
    main()
