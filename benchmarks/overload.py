#!/usr/bin/env python3
"""Measures decodable goodput past the relays' capacity, and the recovery from the overload.

shared:  six relays share one CPU, and are offered more streams for a while.
transit: the middle relay of three is left a tenth of its CPU for a while.
threads: the same with two backbone threads on two CPUs.

The peak of a case is its highest goodput over the stream counts."""

import argparse
import contextlib
import dataclasses
import json
import os
import pathlib
import sys
import time
import urllib.request

from benchmark_tools import start_process
from testbed_run import Table, TestbedRun, create_run_directory, list_threads, sleep_until

OVERLOAD_START_S = 6
OVERLOAD_END_S = 22
DURATION_S = 30
MEASURED_SECONDS = slice(OVERLOAD_START_S + 6, OVERLOAD_END_S - 1)
SHARED_BASE_STREAM_COUNT = 90
# Against one busy loop, this leaves a thread a tenth of the CPU.
STARVED_NICE_VALUE = 10


@dataclasses.dataclass
class Run:
    case: str
    stream_count: int
    seed: int
    relay_binary: str | None


def build_scenario(run: Run) -> Table:
    is_shared = run.case == "shared"
    names = list("abcdef" if is_shared else "abc")
    pairs = ["ab", "bc", "cd", "de", "ef", "fa", "ad"] if is_shared else ["ab", "bc"]
    base_count = SHARED_BASE_STREAM_COUNT if is_shared else run.stream_count
    groups = [("base", base_count, 0, DURATION_S)]
    if run.stream_count > base_count:
        groups.append(("extra", run.stream_count - base_count, OVERLOAD_START_S, OVERLOAD_END_S))
    return {
        "name": run.case,
        "seed": run.seed,
        "duration_s": DURATION_S,
        # Clients that moved to other sites would bypass a starved transit node.
        "site_failover": is_shared,
        "sites": [
            dict(name=name, region=f"region-{index % 3}", latitude=index, longitude=0)
            for index, name in enumerate(names)
        ],
        "links": [
            dict(sites=list(pair), delay_ms=20, loss_percent=0.2, capacity_mbps=20_000)
            for pair in pairs
        ],
        "publishers": [
            dict(group=group, count=count, sites=names if is_shared else ["a"], record=False)
            | dict(bitrate_kbps=[1000, 4000], start_s=start_s, stop_s=stop_s, ramp_s=2)
            for group, count, start_s, stop_s in groups
        ],
        "viewers": [
            dict(group=group, count=count * 3 // 2, sites=names if is_shared else ["c"])
            | dict(zipf_exponent=0.5, start_s=start_s + 0.5, ramp_s=2)
            for group, count, start_s, _ in groups
        ],
    }


def is_admitting_clients(node: Table) -> bool:
    with urllib.request.urlopen(node["admin_url"] + "/v1/network", timeout=5) as response:
        status = json.load(response)
    site = next(site for site in status["sites"] if site["name"] == node["site"])
    return bool(site["nodes"][0]["accepting_clients"])


def measure_run(run: Run, directory: pathlib.Path) -> Table:
    cores = sorted(os.sched_getaffinity(0))
    relay_cores = cores[: 2 if run.case == "threads" else 1]
    options = ["--set=edge.workers=1"]
    options += ["--set=backbone.threads=2"] if run.case == "threads" else []
    other_cores = cores[len(relay_cores):]
    with TestbedRun(build_scenario(run), directory, other_cores, run.relay_binary, options) as bed:
        nodes = [node for node in bed.nodes if run.case == "shared" or node["site"] == "b"]
        for thread in (thread for node in nodes for thread in list_threads(node["pid"])):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread, relay_cores)
                if run.case != "shared":
                    os.setpriority(os.PRIO_PROCESS, thread, STARVED_NICE_VALUE)
        sleep_until(bed.start_time + OVERLOAD_START_S)
        with contextlib.ExitStack() as stack:
            for core in relay_cores if run.case != "shared" else []:
                start_process(stack, ["taskset", "-c", core, sys.executable, "-c", "while 1: 0"])
            sleep_until(bed.start_time + OVERLOAD_END_S)
        admission_s = 0.0
        while (elapsed_s := time.monotonic() - bed.start_time) < DURATION_S - 1:
            if not all(map(is_admitting_clients, nodes)):
                admission_s = elapsed_s - OVERLOAD_END_S
            time.sleep(0.2)
        return summarize_report(bed.wait_for_report()) | {"admission_s": round(admission_s, 1)}


def summarize_report(report: Table) -> Table:
    seconds = report["frames_by_second"]
    window = seconds[MEASURED_SECONDS]
    totals = {key: sum(second[key] for second in window) for key in window[0]}
    kept_count = max(totals["expected"] - totals["shed"], 1)
    return {
        "goodput": round(totals["decodable"] / len(window)),
        "expected": round(totals["expected"] / len(window)),
        "kept_decodable": round(totals["decodable"] / kept_count, 4),
        "unreported": report["frames"]["unreported"],
        # If clients moved to other edges, the run measured another load.
        "failover_gaps": report["frames"]["gaps"]["failover"],
        # Whole seconds until every frame is decodable again.
        "return_s": max(
            (
                index + 1
                for index, second in enumerate(seconds[OVERLOAD_END_S:-1])
                if second["decodable"] < 0.99 * second["expected"]
            ),
            default=0,
        ),
        "harness_saturated": report["harness_saturated"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", choices=["shared", "transit", "threads"])
    parser.add_argument("stream_counts", type=int, nargs="+")
    parser.add_argument("--relay", action="append", help="a relay executable; repeat to alternate")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--output-directory", type=pathlib.Path, help="keeps reports and logs")
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        for stream_count in arguments.stream_counts:
            for binary in arguments.relay or [None]:
                run = Run(arguments.case, stream_count, seed, binary)
                with create_run_directory(arguments.output_directory) as directory:
                    result = measure_run(run, directory)
                print(json.dumps(dataclasses.asdict(run) | result), flush=True)


if __name__ == "__main__":
    main()
