"""Samples the resource use of local relays before, under and after client churn."""

import collections
import concurrent.futures
import dataclasses
import time
from pathlib import Path

from ..local_cluster import run_local_cluster, wait_until_healthy
from ..record import Recorder
from ..relay_process import RelayProcess
from .check_growth import Sample
from .churn import run_churn
from .clients import encode_clip

CLIENT_PROCESS_COUNT = 3
SAMPLE_INTERVAL_S = 5.0
RETENTION_S = 60
# Longer than every connection timeout in docs/limits.md.
IDLE_DURATION_S = 65.0


@dataclasses.dataclass
class SoakResult:
    """Each sample is keyed by its node's name."""

    initial: dict[str, Sample]
    under_churn: list[dict[str, Sample]]
    final: dict[str, Sample]
    served_counts: collections.Counter[str]


def sample_relays(relays: list[RelayProcess], recorder: Recorder) -> dict[str, Sample]:
    for relay in relays:
        if not relay.is_running():
            raise ChildProcessError(f"{relay.node.name} has exited; see its log")
    samples = {relay.node.name: relay.measure_resources() for relay in relays}
    recorder.write_event("samples", **samples)
    recorder.flush_events()
    return samples


def measure_churn(
    relays: list[RelayProcess], directory: Path, seed: int, duration_s: float
) -> SoakResult:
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
    return SoakResult(initial, rows, sample_relays(relays, recorder), counts)


def run_soak(binary: Path, directory: Path, seed: int, duration_s: float) -> SoakResult:
    settings = (f"record.retention_s={RETENTION_S}",)
    with run_local_cluster(binary, directory, seed, settings=settings) as relays:
        return measure_churn(relays, directory, seed, duration_s)
