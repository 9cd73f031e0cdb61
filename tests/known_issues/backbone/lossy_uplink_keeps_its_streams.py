#!/usr/bin/python3
"""Node c/1 loses 80% of the datagrams from other sites. Its paths inside the site have no loss.

Expected: viewers at c/0 get 99% of the frames. With --control, c/1 loses all of those datagrams.
"""

import asyncio

from core_harness import IS_CONTROL, get_time, run_reproduction, summarize_viewers


def shape_path(cluster, source, target, delay_ms=0, loss_ratio=0):
    indexes = f"{cluster.nodes.index(source)} {cluster.nodes.index(target)}"
    line = f"{indexes} 0 {delay_ms * 1000} 0 {int(loss_ratio * 1e6)} 0 0\n"
    cluster.processes["router"].stdin.write(line.encode())


async def check_viewers(cluster):
    streams = [f"s{index}" for index in range(12)]
    await cluster.start_publishers(
        "a/0", streams, 1, rate_mbps=0.3, frame_rate=20, is_recorded=False
    )
    viewers = await cluster.start_viewers("c/0", streams)
    await asyncio.sleep(3)
    for node in ("a/0", "b/0"):
        shape_path(cluster, node, "c/1", 80, 1 if IS_CONTROL else 0.8)
    await asyncio.sleep(6)
    start_time = get_time()
    await asyncio.sleep(15)
    summary = summarize_viewers(viewers, start_time)
    statuses = [(await cluster.fetch_url(node, "/healthz"))[0] for node in cluster.nodes]
    slow_count = (await cluster.fetch_metrics("c/0"))["site_slow_nodes"]
    lost_ratio = summary["gap_frames"] / (summary["frames"] + summary["gap_frames"])
    return summary["stalled"] > 0 or lost_ratio > 0.01, (
        f"6 to 21 s after the fault, {summary['stalled']} of {len(viewers)} viewers stalled "
        f"(longest: {summary['stall_s']} s) and {lost_ratio:.1%} of the frames were in gaps; "
        f"slow nodes: {slow_count:.0f}; /healthz: {statuses}"
    )


run_reproduction(
    check_viewers,
    sites={"a": ("east", 1), "b": ("east", 1), "c": ("east", 3)},
    links={("a", "b"): (10, 1000), ("a", "c"): (80, 1000), ("b", "c"): (80, 1000)},
)
