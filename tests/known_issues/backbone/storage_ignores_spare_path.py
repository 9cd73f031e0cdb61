#!/usr/bin/python3
"""Site m, the transit site and second holder of 40 streams from a, fails.

Two paths from a to b remain: 50 Mbit/s through x, and 1,000 Mbit/s through y, 15 ms longer.
Live media needs 85 Mbit/s, and recording as much again.
Expected: acknowledged segments replay at every edge, and new ones are acknowledged.
With --control, the two paths have exchanged their capacities.
"""

import asyncio

from core_harness import IS_CONTROL, get_time, run_reproduction, summarize_viewers, wait_until

NEAR_MBPS, FAR_MBPS = (1000, 50) if IS_CONTROL else (50, 1000)


async def check_replay(cluster):
    publishers = await cluster.start_publishers(
        "a/0", [f"east.stream{index}" for index in range(40)], rate_mbps=2
    )
    viewers = await cluster.start_viewers("b/0", [entry.stream for entry in publishers])
    await wait_until(
        lambda: all(0 in entry.acknowledgement_times for entry in publishers),
        10,
        "the first segments are acknowledged",
    )
    cluster.kill_node("m/0")
    await asyncio.sleep(20)
    start_time = get_time()
    *results, _ = await asyncio.gather(
        *(cluster.fetch_segment("x/0", entry, 0) for entry in publishers[:10]), asyncio.sleep(10)
    )
    failures = [error for content, error, _ in results if not content]
    counts = [
        sum(time > start_time for entry in publishers for time in getattr(entry, name).values())
        for name in ("acknowledgement_times", "segment_end_times")
    ]
    print("live:", summarize_viewers(viewers, start_time), "errors:", failures)
    metrics = await cluster.fetch_metrics("a/0")
    print({name: round(value, 2) for name, value in metrics.items() if "link_utilization" in name})
    return (
        bool(failures) or counts[0] < counts[1] / 2,
        (
            f"{len(failures)} of 10 fetches of acknowledged segments failed; {counts[0]} segments "
            f"were acknowledged while {counts[1]} were published"
        ),
    )


run_reproduction(
    check_replay,
    sites={
        "a": ("east", 1),
        "x": ("east", 1),
        "y": ("east", 1),
        "m": ("west", 1),
        "b": ("west", 1),
    },
    links={
        ("a", "m"): (60, 1000),
        ("m", "b"): (20, 1000),
        ("a", "x"): (10, NEAR_MBPS),
        ("x", "b"): (90, 1000),
        ("a", "y"): (15, FAR_MBPS),
        ("y", "b"): (100, 1000),
    },
)
