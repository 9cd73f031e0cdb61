"""Runs local relays under client churn; exits with 1 if their resource use grows."""

import argparse
import collections
import concurrent.futures
import json
import sys
import time
from pathlib import Path

from ..local_cluster import run_local_cluster, wait_until_healthy
from ..record import Recorder
from ..relay_process import RelayProcess
from .check_growth import TOLERANCES, Sample, check_growth, compute_quarter_medians
from .churn import run_churn
from .clients import encode_clip

CLIENT_PROCESS_COUNT = 3
SAMPLE_INTERVAL_S = 5.0
RETENTION_S = 60
# Longer than every connection timeout in docs/limits.md.
IDLE_DURATION_S = 65.0


def sample_relays(relays: list[RelayProcess], recorder: Recorder) -> dict[str, Sample]:
    for relay in relays:
        if not relay.is_running():
            raise ChildProcessError(f"{relay.node.name} has exited; see its log")
    samples = {relay.node.name: relay.measure_resources() for relay in relays}
    recorder.write_event("samples", **samples)
    recorder.flush_events()
    return samples


def run_soak(relays: list[RelayProcess], directory: Path, seed: int, duration_s: float) -> int:
    clip, recorder = directory / "clip.ts", Recorder(directory / "samples.jsonl")
    encode_clip(clip)
    initial, rows = sample_relays(relays, recorder), []
    counts: collections.Counter[str] = collections.Counter()
    end_time = time.monotonic() + duration_s
    with concurrent.futures.ProcessPoolExecutor(CLIENT_PROCESS_COUNT) as pool:
        seeds = range(seed * CLIENT_PROCESS_COUNT, (seed + 1) * CLIENT_PROCESS_COUNT)
        futures = [pool.submit(run_churn, relays[0].deployment, clip, s, end_time) for s in seeds]
        while time.monotonic() < end_time and not any(future.done() for future in futures):
            time.sleep(SAMPLE_INTERVAL_S)
            rows.append(sample_relays(relays, recorder))
        for future in futures:
            counts.update(future.result())
    time.sleep(IDLE_DURATION_S)
    wait_until_healthy(relays)
    final = sample_relays(relays, recorder)

    print("served:", json.dumps(counts))
    failures = [f"no {name} was served" for name, count in counts.items() if not count]
    for node in initial:
        samples = [row[node] for row in rows]
        for resource in TOLERANCES:
            print(
                f"{node} {resource}: {initial[node][resource]} before, quarter medians"
                f" {compute_quarter_medians(samples, resource)}, {final[node][resource]} after"
            )
        failures += [f"{node} {text}" for text in check_growth(initial[node], samples, final[node])]
    print(*failures or ["no growth"], sep="\n")
    return 1 if failures else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit.soak", description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/release/zephyr"))
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=3600)
    arguments = parser.parse_args()
    settings = (f"record.retention_s={RETENTION_S}",)
    directory, seed = arguments.output, arguments.seed
    with run_local_cluster(arguments.binary, directory, seed, settings=settings) as relays:
        return run_soak(relays, directory, seed, arguments.duration_s)


if __name__ == "__main__":
    sys.exit(main())
