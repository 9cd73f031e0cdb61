#!/usr/bin/env python3
"""Kills or hangs a site with four workers of 1,200 phones each; see scenarios/edge-loss.toml."""

import argparse
import os
import pathlib
import sys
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


def format_row(report: Table) -> str:
    phases = [phase for phase in report["phases"] if phase["name"].endswith("changed edges")]
    waits = [phases[0]["wait_ms"][key] for key in ("p50", "p90", "max")]
    broken = [name for name, is_kept in report["promises"].items() if not is_kept]
    cells = [
        f"{report['edge_failover_stall_ms']:.0f}",
        ", ".join(f"{wait:.0f}" for wait in waits),
        f"{report['on_time_ratio']:.3%}",
        f"{report['decodable_ratio']:.3%}",
        f"{report['frames']['late']}, {report['frames']['unreported']}",
        ", ".join(broken) or "none",
        str(report["harness_saturated"]),
    ]
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES)
    parser.add_argument("--seed", action="append", type=int)
    parser.add_argument("--output-directory", type=pathlib.Path, help="keeps the runs' files")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    options = ["--set=edge.workers=4"]
    options.append(f"--load-threads={max(len(cores) // 2, 1)}")
    print(
        "| Case | Seed | Longest stall, ms | Wait for a picture: p50, p90, longest | On time"
        " | Decodable | Late, unreported frames | Broken | Harness late |"
    )
    print("| --- " * 9 + "|")
    for seed in arguments.seed or [1, 2, 3]:
        for case in arguments.case or CASES:
            with (
                create_run_directory(arguments.output_directory) as directory,
                TestbedRun(create_scenario(case, seed), directory, cores, None, options) as run,
            ):
                report = run.wait_for_report()
            print(f"| {case} | {seed} | {format_row(report)} |", flush=True)
            for violation in report["violations"][:3]:
                print(f"{violation['promise']}: {violation['detail']}", file=sys.stderr)


if __name__ == "__main__":
    main()
