#!/usr/bin/python3
"""Site e has a link of 5 ms to its region, and a link of 200 ms to another continent.

The first link fails, and the path from e to its viewers and registrars becomes 400 ms long.
Expected: no viewer stalls for over 1 s. With --control, leases have the highest margin.
"""

import asyncio

from core_harness import IS_CONTROL, get_option, get_time, run_reproduction, summarize_viewers

DELAY_MS = get_option("delay-ms", 200)


async def check_stalls(cluster):
    streams = [f"east.stream{index}" for index in range(5)]
    await cluster.start_publishers("e/0", streams, 1, frame_rate=25, is_recorded=False)
    audiences = {node: await cluster.start_viewers(node, streams) for node in ("a/0", "e/0", "w/0")}
    await asyncio.sleep(5)
    start_time = get_time()
    cluster.shape_link("e", "a", loss_ratio=1)
    await asyncio.sleep(4)
    results = {node: summarize_viewers(entry, start_time) for node, entry in audiences.items()}
    return any(result["stalled"] for result in results.values()), "; ".join(
        f"{node}: stall {result['stall_s']} s, {result['gap_frames']} frames lost"
        for node, result in results.items()
    )


run_reproduction(
    check_stalls,
    settings=["session.lease_margin_ms=900"] if IS_CONTROL else [],
    sites={
        "a": ("east", 1),
        "x": ("east", 1),
        "y": ("east", 1),
        "e": ("east", 1),
        "w": ("west", 1),
    },
    topology_suffix='[[cells]]\nregion = "east"\nversion = 1\nmembers = ["a/0", "x/0", "y/0"]\n',
    links={
        ("e", "a"): (5, 1000),
        ("a", "x"): (5, 1000),
        ("a", "y"): (5, 1000),
        ("x", "y"): (5, 1000),
        ("e", "w"): (DELAY_MS, 1000),
        ("w", "a"): (DELAY_MS, 1000),
    },
)
