"""Measures how long the host takes processors away from this machine.

A process on each core sleeps repeatedly. Its wake-up delay, less the time that it waited behind
other processes of this machine, is a stall of the host; so the load of a test cannot cause one.
"""

import os
import pathlib
import select
import subprocess
import sys
import time

SLEEP_INTERVAL_S = 0.005
# The delay from which the link emulator counts a packet as late.
MIN_STALL_S = 0.02


def read_unqueued_time_s(schedstat_descriptor: int) -> float:
    """Return the monotonic time, less this thread's total wait in the kernel's run queue."""
    while True:
        before = os.pread(schedstat_descriptor, 64, 0).split()[1]
        now_s = time.monotonic()
        if os.pread(schedstat_descriptor, 64, 0).split()[1] == before:
            return now_s - int(before) / 1e9


def record_stalls(core: int) -> None:
    """Print the duration of each stall of `core` in seconds, until the standard input ends."""
    os.sched_setaffinity(0, [core])
    descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    previous_s = read_unqueued_time_s(descriptor)
    print("ready", flush=True)
    while not select.select([sys.stdin], [], [], SLEEP_INTERVAL_S)[0]:
        now_s = read_unqueued_time_s(descriptor)
        if (stall_s := now_s - previous_s - SLEEP_INTERVAL_S) >= MIN_STALL_S:
            print(stall_s, flush=True)
        previous_s = now_s


class HostStallProbe:
    """Probes the cores of this process's affinity mask until `close`."""

    def __init__(self) -> None:
        command = [sys.executable, "-IS", str(pathlib.Path(__file__))]
        self.processes = [
            subprocess.Popen([*command, str(core)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            for core in os.sched_getaffinity(0)
        ]
        self.longest_stall_s = 0.0
        for process in self.processes:
            assert process.stdout.readline() == b"ready\n"
            os.set_blocking(process.stdout.fileno(), False)

    def get_longest_stall_s(self) -> float:
        """Return the longest stall so far, or 0 if none has lasted MIN_STALL_S."""
        for process in self.processes:
            durations_s = map(float, (process.stdout.read() or b"").split())
            self.longest_stall_s = max([self.longest_stall_s, *durations_s])
        return self.longest_stall_s

    def close(self) -> None:
        for process in self.processes:
            with process:
                process.kill()


if __name__ == "__main__":
    record_stalls(int(sys.argv[1]))
