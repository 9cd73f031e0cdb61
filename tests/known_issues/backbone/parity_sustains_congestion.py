#!/usr/bin/python3
"""Parity keeps a link full that has silently fallen to 20 Mbit/s and has a queue of 20 ms.

Expected: 6 s after one second with 10% loss, 99% of the frames arrive. --control omits that loss.
"""
import asyncio
from core_harness import IS_CONTROL, get_time, run_reproduction, summarize_viewers


async def check_viewers(cluster):
    streams = [f"east.s{index}" for index in range(12)]
    await cluster.start_publishers("a/0", streams, rate_mbps=1, frame_rate=25, is_recorded=False)
    viewers = await cluster.start_viewers("b/0", streams)
    await asyncio.sleep(3)
    cluster.shape_link("a", "b", rate_mbps=20, queue_ms=20, loss_ratio=0 if IS_CONTROL else 0.1)
    await asyncio.sleep(1)
    cluster.shape_link("a", "b", rate_mbps=20, queue_ms=20)
    await asyncio.sleep(6)
    start_time = get_time()
    await asyncio.sleep(6)
    summary = summarize_viewers(viewers, start_time)
    lost_ratio = summary["gap_frames"] / (summary["frames"] + summary["gap_frames"])
    return lost_ratio > 0.01, f"{lost_ratio:.1%} of the frames were in gaps"


run_reproduction(
    check_viewers,
    sites={"a": ("east", 1), "b": ("east", 1)},
    links={("a", "b"): (100, 100)},
    topology_suffix='[[cells]]\nregion = "east"\nversion = 1\nmembers = ["a/0"]\n',
)
