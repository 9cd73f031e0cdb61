#!/usr/bin/python3
"""Site c is upgraded, and its neighbors still run 0.3.0.

c/1 is killed, then c/0, and c/1 starts again. Expected: c/1 is healthy and serves viewers within
5 s. With --control, the neighbors are upgraded too.
"""

import asyncio

from core_harness import IS_CONTROL, get_time, run_reproduction


async def check_restart(cluster):
    await cluster.start_publishers("a/0", ["stream"], 0, rate_mbps=0.1, is_recorded=False)
    for node in ("c/1", "c/0"):
        cluster.kill_node(node)
        await asyncio.sleep(2)
    start_time = get_time()
    cluster.start_node("c/1")
    await asyncio.sleep(2)
    await cluster.wait_until_healthy(["c/1"], 60)
    healthy_s = get_time() - start_time
    viewers = await cluster.start_viewers("c/1", ["stream"])
    await asyncio.sleep(4)
    return healthy_s > 5 or not viewers[0].frames, (
        f"c/1 is healthy after {healthy_s:.1f} s; {len(viewers[0].frames)} frames in the next 4 s")


run_reproduction(
    check_restart, sites={"a": ("east", 1), "b": ("east", 1), "c": ("east", 2)},
    links={("a", "b"): (10, 1000), ("a", "c"): (10, 1000), ("b", "c"): (10, 1000)},
    previous_nodes=[] if IS_CONTROL else ["a/0", "b/0"])
