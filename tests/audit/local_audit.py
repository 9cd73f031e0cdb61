"""The whole audit on one machine, with the faults that need no dedicated machine."""

import asyncio
import concurrent.futures
import signal
from pathlib import Path

from .ban_client import read_final_bans, run_ban_workload
from .deletion import delete_recordings, inspect_disks
from .injector import inject_faults
from .local_cluster import wait_until_healthy
from .moderation import run_moderated_workload
from .relay_process import RelayProcess
from .revocation_probe import probe_revocations
from .schedule import Fault, generate_schedule, start_schedule
from .topology_operator import TopologyOperator
from .workload import run_final_replay, run_workload

CONCURRENT_START_RATIO = 0.3


def run_local_audit(
    relays: list[RelayProcess], directory: Path, seed: int, stream_numbers: list[int],
    duration_s: float, failed_site: str, environment: str = "loopback", is_directed: bool = False,
    is_moderated: bool = False, uses_udp: bool = False, faults: list[Fault] | None = None,
    deletes_recordings: bool = False, uses_browsers: bool = False,
) -> None:
    """Write the records to `directory`. The final replay runs while `failed_site` is down.

    `faults` replaces the schedule of `seed`. `deletes_recordings` implies `is_moderated`.
    If `relays` include those of the spare sites, an operator keeps changing the topology.
    """
    deployment = relays[0].deployment.exclude_spare_sites()
    changes_topology = bool(deployment.spare_nodes)
    faults = faults or generate_schedule(relays[0].deployment, seed, duration_s, environment)
    # A link removal edits the relays' own files, which are stale after another change.
    faults = [fault for fault in faults if not (changes_topology and fault.kind == "link_removal")]
    faults = start_schedule(directory, seed, faults)
    fault_times = [fault.start_time for fault in faults] if is_directed else []
    is_moderated |= deletes_recordings
    # Release 0.4.0 can give one generation to two publishers that start together.
    concurrent_start_ratio = 0 if relays[0].older_binary else CONCURRENT_START_RATIO
    with concurrent.futures.ThreadPoolExecutor(len(relays) + 2) as pool:
        injections = [pool.submit(inject_faults, relay, faults) for relay in relays]
        if changes_topology:
            operator = TopologyOperator(relays[0].deployment, directory, seed)
            injections.append(pool.submit(operator.run_changes, duration_s))
        workload = (deployment, directory, stream_numbers, duration_s)
        if is_moderated:
            bans = run_ban_workload(deployment, directory, duration_s)
            injections.append(pool.submit(asyncio.run, bans))
            run_backend = delete_recordings if deletes_recordings else None
            asyncio.run(run_moderated_workload(*workload, run_backend, concurrent_start_ratio))
        else:
            asyncio.run(run_workload(*workload, fault_times, uses_udp, uses_browsers))
        for injection in injections:
            injection.result()
    wait_until_healthy(relays)
    if is_moderated:
        for relay in relays:  # The final checks read what the disks have stored.
            relay.stop_relay(signal.SIGTERM)
            relay.start_relay()
            wait_until_healthy(relays)
        asyncio.run(read_final_bans(deployment, directory))
        asyncio.run(probe_revocations(deployment, directory, stream_numbers))
    if deletes_recordings:
        disks = {relay.node.name: relay.data_directory for relay in relays}
        asyncio.run(inspect_disks(deployment, directory, stream_numbers, disks))
    for relay in relays:
        if relay.node.site == failed_site:
            relay.stop_relay()
    asyncio.run(run_final_replay(deployment, directory, stream_numbers, failed_site))
