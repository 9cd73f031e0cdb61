#!/usr/bin/env python3
"""Pauses every link of many relays on one overloaded machine for 1 s, and measures the recovery.

The full size, 360 relays in 90 sites, is meant for 32 cores. By default the network shrinks in
proportion to the usable cores."""

import argparse
import json
import os
import pathlib
import signal
import subprocess
import sys
import tomllib

from testbed_run import Table, TestbedRun, create_run_directory, sleep_until

GENERATOR_PATH = pathlib.Path(__file__).resolve().parents[1] / "scripts/generate_scale_scenario.py"
PAUSE_START_S = 12
PAUSE_END_S = 13
DURATION_S = 26


def build_scenario(node_count: int, seed: int) -> Table:
    options = [f"--nodes={node_count}", f"--sites={node_count // 4}"]
    generated = tomllib.loads(
        subprocess.check_output([sys.executable, GENERATOR_PATH, *options], text=True)
    )
    return {
        "name": "pause-recovery",
        "seed": seed,
        "duration_s": DURATION_S,
        "sites": generated["sites"],
        "links": generated["links"],
        "publishers": [
            dict(group="live", count=node_count, bitrate_kbps=[50, 250], ramp_s=3, record=False)
        ],
        "viewers": [dict(group="live", count=node_count * 25 // 3, start_s=3, ramp_s=3)],
    }


def find_emulator(bed: TestbedRun) -> int:
    """Return the only child process of the run that is no relay."""
    children = {
        int(pid)
        for path in pathlib.Path(f"/proc/{bed.process.pid}/task").glob("*/children")
        for pid in path.read_text().split()
    }
    (emulator,) = children - {node["pid"] for node in bed.nodes}
    return emulator


def measure_recovery(scenario: Table, binary: str | None, directory: pathlib.Path) -> Table:
    cores = sorted(os.sched_getaffinity(0))
    options = ["--set=edge.workers=1"]
    with TestbedRun(scenario, directory, cores, binary, options) as bed:
        emulator = find_emulator(bed)
        sleep_until(bed.start_time + PAUSE_START_S)
        os.kill(emulator, signal.SIGSTOP)
        try:
            sleep_until(bed.start_time + PAUSE_END_S)
        finally:
            os.kill(emulator, signal.SIGCONT)
        report = bed.wait_for_report()
    ratios = [
        round(second["on_time"] / max(second["expected"], 1), 3)
        for second in report["frames_by_second"][: DURATION_S - 1]
    ]
    bad_seconds = [index + 1 for index, ratio in enumerate(ratios[PAUSE_END_S:]) if ratio < 0.99]
    return {
        "recovery_s": max(bad_seconds, default=0),
        "relay_cores": round(report["relay_cpu_s"] / DURATION_S, 1),
        "waiting_threads": round(report["relay_wait_s"] / DURATION_S, 1),
        "shed_frames": sum(second["shed"] for second in report["frames_by_second"]),
        "failover_gaps": report["frames"]["gaps"]["failover"],
        "on_time_from_2_s_before": ratios[PAUSE_START_S - 2:],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=360 * len(os.sched_getaffinity(0)) // 32)
    parser.add_argument("--relay", action="append", help="a relay executable; repeat to alternate")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 11))
    parser.add_argument("--output-directory", type=pathlib.Path, help="keeps reports and logs")
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        scenario = build_scenario(min(max(arguments.nodes, 48), 360), seed)
        for binary in arguments.relay or [None]:
            with create_run_directory(arguments.output_directory) as directory:
                result = measure_recovery(scenario, binary, directory)
            print(json.dumps({"seed": seed, "relay_binary": binary} | result), flush=True)


if __name__ == "__main__":
    main()
