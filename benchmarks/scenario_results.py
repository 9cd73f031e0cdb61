#!/usr/bin/env python3
"""Runs scenarios with several seeds, and prints the range of their figures in docs/results.md.

Options that this program does not know are passed to `zephyr run`.
"""

import argparse
import os
import pathlib
import tomllib
from collections.abc import Iterator
from typing import Any

from testbed_run import Table, TestbedRun, create_run_directory

SCENARIO_DIRECTORY = pathlib.Path(__file__).resolve().parents[1] / "scenarios"
COMMON_KEYS = ["on_time_ratio", "decodable_ratio", "max_stall_ms"]
VIEWER_KEY = "last_mile.viewers.*.by_site.*.video.decodable_ratio"
# Report keys by scenario. `*` matches every key of an object.
SCENARIO_KEYS = {
    "steady": [
        "latency_ms.p50", "latency_ms.p99", "segments.ack_ms_p99", "egress_gbps",
        "link_cost_ratio", "join_ms.p50", "join_ms.p95", "battle_skew_ms.p99",
    ],
    "long-haul": ["overhead_ratio", "link_cost_ratio"],
    "bursts": ["link_cost_ratio"],
    "transit-failure": ["max_freeze_ms"],
    "herd": [
        "rerouted_stream_count", "worst_second_on_time_ratio", "max_freeze_ms",
        "queue_drop_ratio", "path_changes.mean",
    ],
    "celebrity": ["home_directory_messages", "join_ms.p95"],
    "publisher-switch": ["reconnect_ms.p50", "reconnect_ms.max", "segments.missing"],
    "site-loss": ["edge_failover_stall_ms", "segments.acknowledged", "segments.missing"],
    "edge-pause": ["edge_failover_stall_ms"],
    "feed": ["join_ms.p50", "join_ms.p95", "join_ms.p99"],
    "swipes": ["join_ms.p50", "join_ms.p95", "join_ms.p99"],
    "last-mile": [VIEWER_KEY, "last_mile.viewers.*.by_site.*.overhead_ratio"],
    "renditions": [VIEWER_KEY, "last_mile.viewers.*.audio.on_time_ratio"],
    "slow-downlink": [VIEWER_KEY, "last_mile.viewers.*.audio.on_time_ratio"],
    "bad-uplink": [
        "last_mile.publishers.*.video.decodable_ratio",
        "last_mile.publishers.*.audio.on_time_ratio",
    ],
}


def find_values(value: Any, pattern: list[str], path: list[str]) -> Iterator[tuple[str, float]]:
    """Yield the path and the value of each number below `value` that `pattern` matches."""
    if not pattern and value is not None:
        yield ".".join(path), value
    elif isinstance(value, dict):
        for key in value if pattern[0] == "*" else pattern[:1]:
            yield from find_values(value.get(key), pattern[1:], [*path, key])


def format_range(values: list[float]) -> str:
    """Ratios near 1 need more digits than other figures."""
    digit_count = 6 if 0.99 < max(values) <= 1 else 3
    texts = [
        f"{value:.0f}" if value >= 100 else f"{value:.{digit_count}g}"
        for value in (min(values), max(values))
    ]
    return "-".join(dict.fromkeys(texts))


def run_scenario(scenario: Table, relay_binary: str | None, options: list[str]) -> Table:
    cores = sorted(os.sched_getaffinity(0))
    with (
        create_run_directory(None) as directory,
        TestbedRun(scenario, directory, cores, relay_binary, options) as run,
    ):
        return run.wait_for_report()


def print_figures(name: str, keys: list[str], reports: dict[int, Table]) -> None:
    samples: dict[str, list[float]] = {}
    for key in keys:
        for report in reports.values():
            for path, value in find_values(report, key.split("."), []):
                samples.setdefault(path, []).append(value)
    print(name)
    for path, values in samples.items():
        print(f"  {path} {format_range(values)}")
    for seed, report in reports.items():
        failures = [promise for promise, is_held in report["promises"].items() if not is_held]
        failures += ["harness saturated"] if report["harness_saturated"] else []
        if failures:
            print(f"  seed {seed} failed: {', '.join(failures)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("names", nargs="+", help="of files in scenarios/, or paths of others")
    parser.add_argument("--seed", action="append", type=int)
    parser.add_argument("--key", action="append", default=[], help="a further report key")
    parser.add_argument("--relay", help="the relays' executable")
    arguments, options = parser.parse_known_args()
    for name in arguments.names:
        path = pathlib.Path(name) if name.endswith(".toml") else SCENARIO_DIRECTORY / f"{name}.toml"
        scenario = tomllib.loads(path.read_text())
        reports = {
            seed: run_scenario(scenario | {"seed": seed}, arguments.relay, options)
            for seed in arguments.seed or [1, 2, 3]
        }
        keys = COMMON_KEYS + SCENARIO_KEYS.get(path.stem, []) + arguments.key
        print_figures(path.stem, keys, reports)


if __name__ == "__main__":
    main()
