"""Applies a schedule's faults to one relay, samples its resources and detects crashes."""

import contextlib
import os
import random
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from .record import Recorder
from .relay_process import RelayProcess
from .schedule import EXTERNAL_FAULTS, Fault

SAMPLE_INTERVAL_S = 5.0
CLOCK_STEPS_S = (-3600, -30, -0.7, 0.7, 30, 3600)
HOST_SUFFIX = ".host"


def copy_data_file(source: str, destination: str) -> None:
    """Link the large segment logs: a relay appends only to the files of its current boot."""
    if source.endswith(".log"):
        os.link(source, destination)
    else:
        shutil.copy(source, destination)


def fill_file_system(path: Path) -> None:
    with path.open("wb") as file:
        offset, size = 0, 1 << 30
        while size >= 4096:
            try:
                os.posix_fallocate(file.fileno(), offset, size)
                offset += size
            except OSError:
                size //= 2


def step_wall_clock(step_s: float) -> None:
    time.clock_settime(time.CLOCK_REALTIME, time.time() + step_s)


@contextlib.contextmanager
def apply_fault(relay: RelayProcess, fault: Fault) -> Iterator[None]:
    """Keep the fault in force for the duration of the context."""
    kind, data_directory = fault.kind, relay.data_directory
    snapshot = data_directory.with_suffix(".snapshot")
    if kind == "pause":
        relay.send_signal(signal.SIGSTOP)
        yield
        relay.send_signal(signal.SIGCONT)
    elif kind == "link_removal":
        relay.write_topology(omitted_link=relay.deployment.list_sites(fault.nodes + fault.peers))
        relay.send_signal(signal.SIGHUP)
        yield
        relay.write_topology()
        relay.send_signal(signal.SIGHUP)
    elif kind == "clock_step":
        step_s = random.Random(relay.get_pid()).choice(CLOCK_STEPS_S)
        step_wall_clock(step_s)
        yield
        step_wall_clock(-step_s)
    elif kind == "full_disk":
        filler = data_directory.with_suffix(".filler")
        fill_file_system(filler)
        yield
        filler.unlink()
    else:
        is_planned = kind in ("graceful_restart", "secret_change", "rollback")
        relay.stop_relay(signal.SIGTERM if is_planned else signal.SIGKILL)
        if kind == "secret_change":
            relay.advance_secret_rotation()
        if kind == "disk_snapshot":
            shutil.copytree(data_directory, snapshot, copy_function=copy_data_file)
        if kind in ("lost_disk", "stale_disk"):
            shutil.rmtree(data_directory)
        if kind == "stale_disk":
            snapshot.rename(data_directory)
        yield
        relay.start_relay(relay.older_binary if kind == "rollback" else None)


def monitor_relay(relay: RelayProcess, recorder: Recorder, end_time: float) -> None:
    while (remaining_s := end_time - time.monotonic()) > 0:
        if relay.is_running():
            recorder.write_event("sample", **relay.measure_resources())
        else:
            recorder.write_event("crash", node=relay.node.name)
            relay.start_relay()
        recorder.flush_events()
        time.sleep(min(remaining_s, SAMPLE_INTERVAL_S))


def inject_faults(relay: RelayProcess, faults: list[Fault]) -> None:
    """Skip the faults of the past, so that a call after a power loss resumes the schedule."""
    recorder = Recorder(relay.get_output_path(HOST_SUFFIX))
    call_time = time.monotonic()
    for fault in faults:
        is_local = relay.node.name in fault.nodes and fault.kind not in EXTERNAL_FAULTS
        if (is_local or fault.kind == "link_removal") and fault.start_time > call_time:
            monitor_relay(relay, recorder, fault.start_time)
            if not relay.is_running():
                recorder.write_event("crash", node=relay.node.name)
            recorder.write_event("fault", fault=fault.kind)
            with apply_fault(relay, fault):
                time.sleep(max(0, fault.get_end_time() - time.monotonic()))
    monitor_relay(relay, recorder, max(fault.get_end_time() for fault in faults) + 1)
    recorder.flush_events()
