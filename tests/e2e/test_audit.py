"""The audit of tests/audit on one machine: safety and progress under seeded faults, no timing."""

import asyncio
import concurrent.futures
import pathlib
import sys

import pytest

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))

from audit import injector, local_cluster, report, schedule, workload  # noqa: E402

SEED = 8
DURATION_S = 70
FAILED_SITE = "sea"
STREAM_NUMBERS = [0, 2, 4]


@pytest.fixture
def relays(zephyr_binary, tmp_path):
    with local_cluster.run_local_cluster(zephyr_binary, tmp_path, SEED) as processes:
        yield processes


def test_promises_hold_under_random_faults(relays, tmp_path):
    cluster = relays[0].deployment
    faults = schedule.generate_schedule(cluster, SEED, DURATION_S, has_dedicated_machines=False)
    faults = schedule.start_schedule(tmp_path, SEED, faults)
    with concurrent.futures.ThreadPoolExecutor(len(relays)) as pool:
        injections = [pool.submit(injector.inject_faults, relay, faults) for relay in relays]
        asyncio.run(workload.run_workload(cluster, tmp_path, STREAM_NUMBERS, DURATION_S))
        for injection in injections:
            injection.result()
    local_cluster.wait_until_healthy(relays)
    for relay in relays:
        if relay.node.site == FAILED_SITE:
            relay.stop_relay()
    asyncio.run(workload.run_final_replay(cluster, tmp_path, STREAM_NUMBERS, FAILED_SITE))

    result = report.check_directory(tmp_path, checks_timing=False, is_complete=True)
    assert result.violations == {}
    counts = result.measurements.counts
    print(counts)
    for name in (
        "frames/native", "frames/flv", "frames/rtmp", "frames/library", "received_audio_frames",
        "accepted/native", "accepted/rtmp", "acknowledged_segments",
        "faults/stale_disk", "faults/lost_disk", "faults/pause", "faults/kill",
        "faults/link_removal",
    ):
        assert counts[name] > 0, f"the run has no {name}: {counts}"
