"""The audit of tests/audit on one machine: safety and progress under seeded faults, no timing."""

import asyncio
import concurrent.futures
import pathlib
import socket
import sys
import urllib.request

import pytest

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))

from audit import deployment, injector, relay_process, report, schedule, workload  # noqa: E402

SEED = 8
DURATION_S = 55
SITES = ("east:ams", "east:ber", "west:sea", "west:sea", "west:den", "south:lim")
FAILED_SITE = "sea"
STREAM_NUMBERS = [0, 2, 4]
# Below the ephemeral range, so that no connection takes the port of a stopped relay.
BASE_PORTS = range(14000, 16000, deployment.PORTS_PER_NODE)


def is_port_range_free(base_port):
    try:
        with socket.create_server(("127.0.0.1", base_port + deployment.NATIVE_PORT)):
            return True
    except OSError:
        return False


def is_healthy(relay):
    try:
        url = f"http://{relay.node.get_address(deployment.ADMIN_PORT)}/healthz"
        with urllib.request.urlopen(url, timeout=5):
            return True
    except OSError:
        return False


@pytest.fixture
def relays(zephyr_binary, tmp_path):
    ports = filter(is_port_range_free, BASE_PORTS)
    addresses = [f"{site}:127.0.0.1:{port}" for site, port in zip(SITES, ports)]
    deployment.create_deployment(zephyr_binary, tmp_path / "deployment", addresses, SEED)
    cluster = deployment.load_deployment(tmp_path / "deployment")
    processes = [
        relay_process.RelayProcess(zephyr_binary, cluster, node, tmp_path / node.name, tmp_path)
        for node in cluster.nodes
    ]
    for process in processes:
        process.start_relay()
    yield processes
    for process in processes:
        process.stop_relay()


def test_promises_hold_under_random_faults(relays, wait_until, tmp_path):
    def wait_until_healthy():
        wait_until(lambda: all(map(is_healthy, relays)), 90, "every relay is healthy")

    cluster = relays[0].deployment
    wait_until_healthy()
    faults = schedule.generate_schedule(cluster, SEED, DURATION_S, has_dedicated_machines=False)
    faults = schedule.start_schedule(tmp_path, SEED, faults)
    with concurrent.futures.ThreadPoolExecutor(len(relays)) as pool:
        injections = [pool.submit(injector.inject_faults, relay, faults) for relay in relays]
        asyncio.run(workload.run_workload(cluster, tmp_path, STREAM_NUMBERS, DURATION_S))
        for injection in injections:
            injection.result()
    wait_until_healthy()
    for relay in relays:
        if relay.node.site == FAILED_SITE:
            relay.stop_relay()
    asyncio.run(workload.run_final_replay(cluster, tmp_path, STREAM_NUMBERS, FAILED_SITE))

    result = report.check_directory(tmp_path, checks_timing=False, is_complete=True)
    assert result.violations == {}
    counts = result.measurements.counts
    print(counts)
    for name in (
        "frames/native", "frames/flv", "accepted/native", "accepted/rtmp", "acknowledged_segments",
        "faults/stale_disk", "faults/lost_disk", "faults/pause", "faults/kill",
    ):
        assert counts[name] > 0, f"the run has no {name}: {counts}"
