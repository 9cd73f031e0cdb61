#!/usr/bin/python3
"""Run a scenario with several executables in turn, and print live latency and CPU time by thread.

Unknown arguments go to `zephyr run`. The CPU times are sums over all relays, and include the
replay at the end of the run.
"""

import argparse
import collections
import contextlib
import json
import pathlib
import subprocess
import tempfile
import time

SAMPLE_INTERVAL_S = 0.25

# By thread id: the thread's name, its CPU time in ns, and its number of wake-ups.
ThreadUsage = dict[str, tuple[str, int, int]]


def sample_threads(parent_id: int, usage: ThreadUsage) -> None:
    """Update `usage` with the threads of the relays that are children of `parent_id`."""
    # Any process can end between two reads.
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for children in pathlib.Path(f"/proc/{parent_id}/task").glob("*/children"):
            for child_id in children.read_text().split():
                if "\0relay\0" not in pathlib.Path(f"/proc/{child_id}/cmdline").read_text():
                    continue
                for task in pathlib.Path(f"/proc/{child_id}/task").iterdir():
                    name = (task / "comm").read_text().rstrip("-0123456789\n")
                    run_ns, _, wakeup_count = map(int, (task / "schedstat").read_text().split())
                    name = "control" if task.name == child_id else name
                    usage[task.name] = name, run_ns, wakeup_count


def run_scenario(binary: str, run_arguments: list[str]) -> str:
    usage: ThreadUsage = {}
    with tempfile.NamedTemporaryFile() as report_file:
        command = [binary, "run", *run_arguments, "--report", report_file.name]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
            while run.poll() is None:
                sample_threads(run.pid, usage)
                time.sleep(SAMPLE_INTERVAL_S)
        report = json.loads(pathlib.Path(report_file.name).read_text())
    cpu_s: collections.Counter[str] = collections.Counter()
    for name, run_ns, _ in usage.values():
        cpu_s.update({name: run_ns / 1e9, "all": run_ns / 1e9})
    latency = report["latency_ms"]
    return (
        f"p50 {latency['p50']:.1f} p95 {latency['p95']:.1f} p99 {latency['p99']:.1f} ms,"
        f" on time {report['on_time_ratio']:.5f},"
        f" ack p99 {report['segments']['ack_ms_p99']} ms, CPU s:"
        + "".join(f" {name} {cpu_s[name]:.2f}" for name in "control backbone storage all".split())
        + f", {sum(count for _, _, count in usage.values())} wake-ups,"
        f" wait {report['relay_wait_s']:.1f} s,"
        f" broken: {[name for name, is_held in report['promises'].items() if not is_held]}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", action="append", required=True)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, run_arguments = parser.parse_known_args()
    for seed in range(1, arguments.repeats + 1):
        for binary in arguments.binary:
            print(binary, run_scenario(binary, [*run_arguments, f"--seed={seed}"]), flush=True)


if __name__ == "__main__":
    main()
