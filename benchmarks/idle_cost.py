#!/usr/bin/python3
"""Start a scenario's relays without clients and print their processor time and wake-ups."""

import argparse
import collections
import json
import pathlib
import subprocess
import tempfile
import time

# Exceeds the time after which a node without traffic is dormant.
SETTLING_TIME_S = 6


def read_thread_usage(process_ids: list[int]) -> collections.Counter[tuple[str, str]]:
    """Return the total "run_ns" and "wakeups" by thread name, and "process_ns" by process id."""
    usage: collections.Counter[tuple[str, str]] = collections.Counter()
    for process_id in process_ids:
        for task in pathlib.Path(f"/proc/{process_id}/task").iterdir():
            name = (task / "comm").read_text().rstrip("-0123456789\n")
            run_ns, _, wakeup_count = map(int, (task / "schedstat").read_text().split())
            usage[str(process_id), "process_ns"] += run_ns
            for key in (name, "total"):
                usage.update({(key, "run_ns"): run_ns, (key, "wakeups"): wakeup_count})
    return usage


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--binary", default="build/release/zephyr")
    parser.add_argument("--duration-s", type=float, default=6)
    arguments, up_arguments = parser.parse_known_args()

    with tempfile.TemporaryDirectory() as state_directory, subprocess.Popen(
        [arguments.binary, "up", arguments.scenario, "--state-dir", state_directory, *up_arguments],
        stdout=subprocess.DEVNULL,
    ) as cluster:
        try:
            cluster_path = pathlib.Path(state_directory, "cluster.json")
            while not cluster_path.exists():
                if cluster.poll() is not None:
                    raise SystemExit(f"zephyr up exited with code {cluster.returncode}")
                time.sleep(0.1)
            time.sleep(SETTLING_TIME_S)
            process_ids = [node["pid"] for node in json.loads(cluster_path.read_text())["nodes"]]
            initial_usage = read_thread_usage(process_ids)
            time.sleep(arguments.duration_s)
            usage = read_thread_usage(process_ids) - initial_usage
        finally:
            cluster.terminate()

    node_seconds = len(process_ids) * arguments.duration_s
    print(f"Mean of {len(process_ids)} relays: percent of a core, wake-ups per second")
    for name in sorted({name for name, unit in usage if unit == "run_ns"}):
        percent = usage[name, "run_ns"] / 1e7 / node_seconds
        print(f"{name:16} {percent:6.2f} {usage[name, 'wakeups'] / node_seconds:6.0f}")
    max_run_ns = max(usage[str(process_id), "process_ns"] for process_id in process_ids)
    print(f"Busiest relay: {max_run_ns / 1e7 / arguments.duration_s:.2f} percent")


if __name__ == "__main__":
    main()
