#!/usr/bin/env python3
"""Prints the least join times that a downlink allows; see journal/join-time.md.

The model has the shortest paths of a scenario, and no loss, directory, handshake or CPU time.
Streams have 2 to 4 Mbit/s at 30 frames per second, and a keyframe of 8 frames' size every 2 s.
"""

import argparse
import itertools
import math
import pathlib
import random
import statistics
import tomllib

FRAME_INTERVAL_S = 1 / 30
GROUP_FRAME_COUNT = 60
KEYFRAME_RATIO = 8
AUDIO_MBPS = 0.064
ROUND_TRIP_S = 0.06
SAMPLE_COUNT = 20_000


def list_path_delays(scenario_path: pathlib.Path) -> list[float]:
    """Return the one-way delay in seconds for each pair of sites."""
    scenario = tomllib.loads(scenario_path.read_text())
    names = [site["name"] for site in scenario["sites"]]
    delays = {(a, b): 0.0 if a == b else math.inf for a in names for b in names}
    for link in scenario["links"]:
        a, b = link["sites"]
        delays[a, b] = delays[b, a] = link["delay_ms"] / 1000
    for via, a, b in itertools.product(names, repeat=3):
        delays[a, b] = min(delays[a, b], delays[a, via] + delays[via, b])
    return list(delays.values())


def draw_join_time(arguments: argparse.Namespace, path_delay: float, lead: float) -> float:
    """Return the seconds from a swipe to its first timely picture, after a prefetch of `lead`."""
    group_duration = GROUP_FRAME_COUNT * FRAME_INTERVAL_S
    frame_mbit = random.uniform(2, 4) * group_duration / (GROUP_FRAME_COUNT - 1 + KEYFRAME_RATIO)
    watched_mbps = random.uniform(2, 4)
    fetch_time = 2 * path_delay if random.random() < arguments.cold_share else 0
    start_time = ROUND_TRIP_S / 2 + fetch_time - lead
    keyframe_time = start_time - random.uniform(0, group_duration)
    join_time = math.inf
    for group_time in (keyframe_time, keyframe_time + group_duration):
        time = start_time
        for index in range(GROUP_FRAME_COUNT):
            edge_time = group_time + index * FRAME_INTERVAL_S
            time = max(time, edge_time)
            mbit = frame_mbit * (KEYFRAME_RATIO if index == 0 else 1)
            mbit += AUDIO_MBPS * FRAME_INTERVAL_S
            # The watched stream takes its rate until the swipe reaches the edge.
            shared_time = min(
                max(ROUND_TRIP_S / 2 - time, 0), mbit / (arguments.goodput_mbps - watched_mbps)
            )
            time += (mbit + shared_time * watched_mbps) / arguments.goodput_mbps
            arrival_time = time + ROUND_TRIP_S / 2
            age = arrival_time - edge_time + path_delay
            if arrival_time >= 0 and age <= arguments.max_age_ms / 1000:
                join_time = min(join_time, arrival_time)
                break
    return join_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=pathlib.Path)
    parser.add_argument("--goodput-mbps", type=float, default=11.2)
    parser.add_argument("--max-age-ms", type=float, default=490, help="of the first picture")
    parser.add_argument("--cold-share", type=float, default=0.58)
    arguments = parser.parse_args()
    random.seed(1)
    delays = list_path_delays(arguments.scenario)
    print("| Prefetch, ms | p50 | p95 | p99 |\n| --- | --- | --- | --- |")
    for lead_ms in (0, 400, 1000):
        times = [
            1000 * draw_join_time(arguments, random.choice(delays), lead_ms / 1000)
            for _ in range(SAMPLE_COUNT)
        ]
        percentiles = statistics.quantiles(times, n=100)
        print(f"| {lead_ms} |", *(f"{percentiles[rank - 1]:.0f} |" for rank in (50, 95, 99)))


if __name__ == "__main__":
    main()
