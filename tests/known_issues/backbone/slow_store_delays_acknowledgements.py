#!/usr/bin/python3
"""The disk of b/0, the second holder of 300 streams, is slow: each sync takes about 2 s.

c/0 is an idle, healthy store of the same region, 15 ms farther. With --hung, the disk stops.
Expected: segments are acknowledged a few seconds late, or go to c/0 after 5 s (docs/storage.md).
With --control, the disk has no fault. Needs mkfs.ext4 and a loop device.
"""

import asyncio
import fcntl
import os
import subprocess
import sys

from core_harness import IS_CONTROL, get_time, libc, run_reproduction

CLONE_NEWNS, FIFREEZE, FITHAW = 0x20000, 0xC0045877, 0xC0045878
FAULT_S, MAX_DELAY_S = 36, 15


def mount_private_disk(directory):
    """Return a descriptor of a new ext4 file system at `directory`."""
    image = directory.with_suffix(".img")
    for command in (
        ["truncate", "-s", "4G", image],
        ["mkfs.ext4", "-q", image],
        ["mount", "-o", "loop", image, directory],
    ):
        subprocess.run(command, check=True)
    descriptor = os.open(directory, os.O_RDONLY)
    if os.fstat(descriptor).st_dev == image.stat().st_dev:
        raise RuntimeError(f"{directory} is not a separate file system")
    return descriptor


async def slow_disk(descriptor):
    end_time = get_time() + FAULT_S
    while get_time() < end_time:
        await asyncio.to_thread(fcntl.ioctl, descriptor, FIFREEZE, 0)
        try:
            await asyncio.sleep(FAULT_S if "--hung" in sys.argv else 2)
        finally:
            fcntl.ioctl(descriptor, FITHAW, 0)
        await asyncio.sleep(0.05)


async def check_acknowledgements(cluster):
    directory = cluster.get_data_directory("b/0")
    cluster.kill_node("b/0")
    cluster.processes["b/0"].wait()
    descriptor = mount_private_disk(directory)
    try:
        cluster.start_node("b/0")
        await cluster.wait_until_healthy(["b/0"])
        await asyncio.sleep(3)
        publishers = await cluster.start_publishers(
            "a/0", [f"east.stream{index}" for index in range(300)], rate_mbps=0.5
        )
        await asyncio.sleep(3)
        await (asyncio.sleep(FAULT_S) if IS_CONTROL else slow_disk(descriptor))
        now = get_time()
        delays_s = [
            entry.acknowledgement_times.get(index, now) - time
            for entry in publishers
            for index, time in entry.segment_end_times.items()
        ]
        metrics = {node: await cluster.fetch_metrics(node) for node in ("a/0", "b/0", "c/0")}
    finally:
        subprocess.run(["umount", "-l", directory])
    late_count = sum(delay_s > MAX_DELAY_S for delay_s in delays_s)
    return (
        late_count > 0,
        (
            f"{late_count} of {len(delays_s)} segments waited over {MAX_DELAY_S} s, up to"
            f" {max(delays_s):.1f} s; {metrics['a/0']['storage_pending_bytes'] / 1e6:.0f} MB"
            " pending; stored:"
            f" { {node: entry['storage_stored_segments'] for node, entry in metrics.items()} }"
        ),
    )


if libc.unshare(CLONE_NEWNS) != 0 or subprocess.run(["mount", "--make-rprivate", "/"]).returncode:
    sys.exit(2)
run_reproduction(
    check_acknowledgements,
    sites={
        "a": ("east", 1),
        "x": ("east", 1),
        "y": ("east", 1),
        "b": ("west", 1),
        "c": ("west", 1),
    },
    links={
        ("a", "x"): (5, 1000),
        ("a", "y"): (5, 1000),
        ("x", "y"): (5, 1000),
        ("a", "b"): (80, 1000),
        ("a", "c"): (95, 1000),
        ("b", "c"): (20, 1000),
    },
)
