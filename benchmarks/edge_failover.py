#!/usr/bin/env python3
"""Kills or hangs a site with four workers of 1,200 phones each; see scenarios/edge-loss.toml."""

import argparse
import os
import pathlib
import tomllib

from testbed_run import Table, TestbedRun, create_run_directory

SCENARIO_PATH = pathlib.Path(__file__).resolve().parents[1] / "scenarios/edge-loss.toml"
CASES = ["kill", "hang", "kill-4g", "hang-4g"]
SHAPED_VIEWER_COUNT = 40


def create_scenario(case: str, seed: int) -> Table:
    scenario: Table = tomllib.loads(SCENARIO_PATH.read_text())
    scenario["seed"] = seed
    if case.startswith("hang"):
        scenario["events"][0] |= {"type": "pause_site", "duration_s": 10.0}
    if case.endswith("4g"):
        group = scenario["viewers"][0]
        group["count"] -= SHAPED_VIEWER_COUNT
        scenario["viewers"].append(group | {"count": SHAPED_VIEWER_COUNT, "profile": "4g"})
    return scenario


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES)
    parser.add_argument("--seed", action="append", type=int)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    options = ["--set=edge.workers=4"]
    options.append(f"--load-threads={max(len(cores) // 2, 1)}")
    print("| Case | Seed | Longest stall, ms | On time | Decodable | Broken | Harness late |")
    print("| --- " * 7 + "|")
    for seed in arguments.seed or [1, 2, 3]:
        for case in arguments.case or CASES:
            with (
                create_run_directory(None) as directory,
                TestbedRun(create_scenario(case, seed), directory, cores, None, options) as run,
            ):
                report = run.wait_for_report()
            broken = [name for name, is_kept in report["promises"].items() if not is_kept]
            print(
                f"| {case} | {seed} | {report['edge_failover_stall_ms']:.0f}"
                f" | {report['on_time_ratio']:.3%} | {report['decodable_ratio']:.3%}"
                f" | {', '.join(broken) or 'none'} | {report['harness_saturated']} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
