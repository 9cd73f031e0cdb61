#!/usr/bin/env python3
"""Measures decodable viewer Gbit/s per relay core in whole clusters of phones, alternately."""

import argparse
import os
import pathlib
import statistics
import tomllib

from benchmark_tools import add_variant_option, parse_variant
from testbed_run import Table, TestbedRun, create_run_directory

SCENARIO_DIRECTORY = pathlib.Path(__file__).resolve().parents[1] / "scenarios"
WORKLOADS = ["phones", "swipes", "light"]


def create_scenario(workload: str, scale: float) -> Table:
    """`swipes` is `phones` with a change of stream every 5 s. `light` is `steady` with audio,
    Zipf 1.0 and every stream recorded."""
    name = "steady" if workload == "light" else "phones"
    scenario: Table = tomllib.loads((SCENARIO_DIRECTORY / f"{name}.toml").read_text())
    for group in scenario["publishers"]:
        group |= {"audio_kbps": 64, "record": True, "count": max(round(group["count"] * scale), 1)}
    for group in scenario["viewers"]:
        group |= {"zipf_exponent": 1.0, "count": round(group["count"] * scale)}
        group |= {"mean_watch_s": 5.0, "fast_start": True} if workload == "swipes" else {}
    for battle in scenario.get("battles", []):
        battle["viewer_count"] = round(battle["viewer_count"] * scale)
    return scenario


def measure_variant(scenario: Table, words: list[str], options: list[str]) -> Table:
    binary, settings = parse_variant(words)
    options = [*options, *(f"--set={setting}" for setting in settings)]
    cores = sorted(os.sched_getaffinity(0))
    with (
        create_run_directory(None) as directory,
        TestbedRun(scenario, directory, cores, binary, options) as run,
    ):
        report = run.wait_for_report()
    decodable_gigabits = report["egress_gbps"] * report["decodable_ratio"] * scenario["duration_s"]
    return report | {"per_core": decodable_gigabits / report["relay_cpu_s"]}


def format_run(label: str, seed: int, report: Table) -> str:
    failures = [name for name, is_held in report["promises"].items() if not is_held]
    failures += ["harness saturated"] if report["harness_saturated"] else []
    return (
        f"| {label} | {seed} | {report['per_core']:.2f} | {report['egress_gbps']:.2f}"
        f" | {report['decodable_ratio']:.3%}"
        f" | {report['latency_ms']['p50']:.0f} / {report['latency_ms']['p99']:.0f}"
        f" | {report['join_ms']['p50']:.0f} / {report['join_ms']['p95']:.0f}"
        f" | {', '.join(failures) or 'none'} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", action="append", choices=WORKLOADS)
    parser.add_argument("--seed", action="append", type=int)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the client counts")
    parser.add_argument("--duration-s", type=float, help="replaces the scenario's duration")
    parser.add_argument("--load-threads", type=int, default=0)
    add_variant_option(parser)
    arguments = parser.parse_args()
    options = [f"--load-threads={arguments.load_threads}"]
    for workload in arguments.workload or WORKLOADS:
        scenario = create_scenario(workload, arguments.scale)
        scenario["duration_s"] = arguments.duration_s or scenario["duration_s"]
        print(
            f"\n{workload}\n\n| Relay | Seed | Gbit/s per core | Gbit/s | Decodable"
            " | Latency p50 / p99, ms | Join p50 / p95, ms | Failures |"
        )
        print("| --- " * 8 + "|")
        samples: dict[str, list[float]] = {}
        for seed in arguments.seed or [1, 2, 3]:
            for variant in arguments.zephyr or ["zephyr"]:
                label, *words = variant.split()
                report = measure_variant(scenario | {"seed": seed}, words, options)
                samples.setdefault(label, []).append(report["per_core"])
                print(format_run(label, seed, report), flush=True)
        for label, values in samples.items():
            print(f"{label}: median {statistics.median(values):.2f} Gbit/s per core")


if __name__ == "__main__":
    main()
