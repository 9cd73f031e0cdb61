#!/usr/bin/env python3
"""Runs multiples of the steady scenario's mix with each relay confined to one core."""

import argparse
import json
import os
import pathlib
import re
import subprocess
import tempfile
import time
import tomllib

from compare_servers import BUILD_DIRECTORY

SCENARIO_PATH = pathlib.Path(__file__).resolve().parents[1] / "scenarios/steady.toml"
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
    command = ["taskset", "-c", ",".join(map(str, cores[relay_count:])), *command]
    cluster_path = directory / "state/cluster.json"
    with subprocess.Popen(command, cwd=directory) as runner:
        while runner.poll() is None and not cluster_path.exists():
            time.sleep(0.05)
        for core, node in zip(cores, json.loads(cluster_path.read_text())["nodes"]):
            for thread in os.listdir(f"/proc/{node['pid']}/task"):
                os.sched_setaffinity(int(thread), [core])
    return directory / "report.json"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scale", type=float, nargs="+")
    parser.add_argument("--faults", action="store_true", help="fail a link, then a hub's node")
    arguments = parser.parse_args()
    rows = []
    for seed, scale in enumerate(arguments.scale, start=1):
        with tempfile.TemporaryDirectory() as directory:
            scenario = build_scenario(scale, arguments.faults)
            report = json.loads(run_scenario(scenario, seed, pathlib.Path(directory)).read_text())
        broken = [name for name, is_held in report["promises"].items() if not is_held]
        rows.append(
            f"| {scale} | {report['egress_gbps']:.1f} | {report['on_time_ratio']:.5f}"
            f" | {report['max_stall_ms']:.0f} / {report['edge_failover_stall_ms']:.0f}"
            f" | {', '.join(broken) or 'none'} | {report['harness_saturated']} |"
        )
    print("| Scale | Gbit/s | On time | Stall / failover, ms | Broken | Harness saturated |")
    print("| --- " * 6 + "|", *rows, sep="\n")


if __name__ == "__main__":
    main()
