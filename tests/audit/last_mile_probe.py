"""Detects delays and unscheduled outages between a client machine and the relays' machines.

The probe connects to a closed port, which the kernel refuses whatever the relay's state.
"""

import concurrent.futures
import socket
import time
from pathlib import Path

from .deployment import CLOSED_PORT, Deployment, Node
from .history import SCHEDULE_ERROR_S
from .record import Event, Recorder, read_events
from .schedule import Fault

PROBE_SUFFIX = ".probe"
PROBE_INTERVAL_S = 0.05
PROBE_TIMEOUT_S = 0.15
MIN_RECORDED_DELAY_S = 0.015
# The scheduled faults that the probe sees too.
MACHINE_OUTAGES = ("site_outage", "power_loss")


def is_machine_reachable(node: Node) -> bool:
    try:
        socket.create_connection((node.host, node.base_port + CLOSED_PORT), PROBE_TIMEOUT_S).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return True


def probe_machine(node: Node, directory: Path, end_time: float) -> None:
    recorder = Recorder(directory / (node.name + PROBE_SUFFIX))
    while (start_time := time.monotonic()) < end_time:
        if not is_machine_reachable(node):
            while not is_machine_reachable(node) and time.monotonic() < end_time:
                time.sleep(PROBE_INTERVAL_S)
            recorder.write_event("outage", start_time=start_time)
        elif time.monotonic() - start_time > MIN_RECORDED_DELAY_S:
            recorder.write_event("delay", start_time=start_time)
        recorder.flush_events()
        time.sleep(PROBE_INTERVAL_S)


def probe_machines(deployment: Deployment, directory: Path, duration_s: float) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    end_time = time.monotonic() + duration_s
    with concurrent.futures.ThreadPoolExecutor(len(deployment.nodes)) as pool:
        list(pool.map(lambda node: probe_machine(node, directory, end_time), deployment.nodes))


def load_probe_events(directory: Path) -> list[Event]:
    paths = directory.glob("*" + PROBE_SUFFIX)
    return [event | {"node": path.stem} for path in paths for event in read_events(path)]


def describe_delays(probe_events: list[Event], start_time: float, end_time: float) -> list[str]:
    """Return the longest probe of each machine that answered slowly in the interval."""
    delays_s: dict[str, float] = {}
    for event in probe_events:
        if event["start_time"] <= end_time and start_time <= event["time"]:
            delay_s = event["time"] - event["start_time"]
            delays_s[event["node"]] = max(delays_s.get(event["node"], 0), delay_s)
    return [f"probe of {node} took {delay_s:.3f}s" for node, delay_s in sorted(delays_s.items())]


def load_unscheduled_outages(directory: Path, scheduled_faults: list[Fault]) -> list[Fault]:
    outages = [
        Fault("unscheduled_outage", e["start_time"], e["time"] - e["start_time"], [e["node"]], [])
        for e in load_probe_events(directory) if e["kind"] == "outage"
    ]
    return [
        outage for outage in outages
        if not any(
            fault.kind in MACHINE_OUTAGES and outage.nodes[0] in fault.nodes
            and fault.overlaps_interval(outage.start_time, outage.start_time + SCHEDULE_ERROR_S)
            for fault in scheduled_faults
        )
    ]
