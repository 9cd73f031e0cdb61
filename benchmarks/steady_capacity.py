#!/usr/bin/env python3
"""Finds the largest multiple of the steady scenario's mix that relays with one core each carry,
then fails a link and a hub's node at 80% of it."""

import argparse
import json
import os
import pathlib
import re
import subprocess
import tempfile
import time
import tomllib

from benchmark_tools import BUILD_DIRECTORY

SCENARIO_PATH = pathlib.Path(__file__).resolve().parents[1] / "scenarios/steady.toml"
SCALES = [3.2, 2.4, 2.0, 1.6, 1.28, 1.0]
FAULTS = """
[[events]]
at_s = 14.0
type = "fail_link"
sites = ["sin", "dxb"]

[[events]]
at_s = 18.0
type = "restore_link"
sites = ["sin", "dxb"]

[[events]]
at_s = 23.0
type = "kill_node"
site = "fra"
node = 0
"""


def build_scenario(scale: float, has_faults: bool) -> str:
    """Multiply the publishers, viewers and link capacities; the battle's hosts stay single."""
    text = re.sub(
        r"^(count|viewer_count|capacity_mbps) = (\d\d+)$",
        lambda match: f"{match[1]} = {round(int(match[2]) * scale)}",
        SCENARIO_PATH.read_text(),
        flags=re.MULTILINE,
    )
    return re.sub(r"duration_s = \d+", "duration_s = 30", text) + (FAULTS if has_faults else "")


def run_scenario(scenario: str, seed: int, directory: pathlib.Path) -> pathlib.Path:
    """Return the report's path. The load generator and the emulator get the remaining cores."""
    (directory / "scenario.toml").write_text(scenario)
    cores = sorted(os.sched_getaffinity(0))
    relay_count = len(tomllib.loads(scenario)["sites"])
    if len(cores) < 2 * relay_count:
        raise SystemExit(f"{len(cores)} cores are available; {2 * relay_count} are needed")
    command = [str(BUILD_DIRECTORY / "zephyr"), "run", "scenario.toml", "--report=report.json"]
    command += ["--state-dir=state", f"--seed={seed}", "--set=edge.workers=1"]
    command += ["--shared-connections"]
    command = ["taskset", "-c", ",".join(map(str, cores[relay_count:])), *command]
    cluster_path = directory / "state/cluster.json"
    with subprocess.Popen(command, cwd=directory) as runner:
        while runner.poll() is None and not cluster_path.exists():
            time.sleep(0.05)
        for core, node in zip(cores, json.loads(cluster_path.read_text())["nodes"]):
            for thread in os.listdir(f"/proc/{node['pid']}/task"):
                os.sched_setaffinity(int(thread), [core])
    return directory / "report.json"


def measure_scale(scale: float, has_faults: bool, seed: int, rows: list[str]) -> bool:
    """Append the run's figures to `rows`; return whether it proved every promise."""
    with tempfile.TemporaryDirectory() as directory:
        scenario = build_scenario(scale, has_faults)
        report = json.loads(run_scenario(scenario, seed, pathlib.Path(directory)).read_text())
    failures = [name for name, is_held in report["promises"].items() if not is_held]
    failures += ["harness saturated"] if report["harness_saturated"] else []
    rows.append(
        f"| {scale:.2f} | {has_faults} | {report['egress_gbps']:.1f}"
        f" | {report['on_time_ratio']:.5f} | {report['max_stall_ms']:.0f}"
        f" | {report['edge_failover_stall_ms']:.0f} | {', '.join(failures) or 'none'} |"
    )
    return not failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--capacity", type=float, help="a known multiple; skips the search")
    capacity = parser.parse_args().capacity
    rows = ["| Scale | Faults | Gbit/s | On time | Stall, ms | Failover, ms | Failures |"]
    rows.append("| --- " * 7 + "|")
    if capacity is None:
        capacity = next((scale for scale in SCALES if measure_scale(scale, False, 1, rows)), None)
    if capacity is not None:
        for seed in (1, 2, 3):
            measure_scale(capacity * 0.8, True, seed, rows)
    print(*rows, sep="\n")


if __name__ == "__main__":
    main()
