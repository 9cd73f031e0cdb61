#!/usr/bin/python3
"""A base delay from a restart during a one-way queue makes timely frames look expired.

After the queue, the link has 300 ms in both directions for 36 s, and b restarts again.
Expected: viewers at b get frames. With --control, the first restart is omitted.
"""
import asyncio
from core_harness import IS_CONTROL, run_reproduction


async def restart_node(cluster):
    cluster.kill_node("b/0")
    await asyncio.sleep(1)
    cluster.start_node("b/0")
    await asyncio.sleep(4)


async def check_viewers(cluster):
    await cluster.start_publishers("a/0", ["east.s"], 1, rate_mbps=0.02, is_recorded=False)
    cluster.shape_link("a", "b", delay_ms=600, is_one_way=True)
    await asyncio.sleep(5)
    if not IS_CONTROL:
        await restart_node(cluster)
    cluster.shape_link("a", "b", delay_ms=300)
    await asyncio.sleep(36)
    await restart_node(cluster)
    (viewer,) = await cluster.start_viewers("b/0", ["east.s"])
    await asyncio.sleep(8)
    return not viewer.frames, f"{len(viewer.frames)} frames in 8 s"


run_reproduction(
    check_viewers,
    sites={"a": ("east", 1), "b": ("east", 1)},
    links={("a", "b"): (20, 1000)},
    topology_suffix='[[cells]]\nregion = "east"\nversion = 1\nmembers = ["a/0"]\n',
)
