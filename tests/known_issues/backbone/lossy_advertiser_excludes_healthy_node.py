#!/usr/bin/python3
"""In four sites of three nodes, node 0 (the advertiser) loses 70% of its incoming datagrams.

Expected: 15 s later, /v1/edges offers nodes 1 and 2, and at most one node of a site is slow.
With --control, node 2 has the loss, and nodes 0 and 1 are expected.
"""

import asyncio
import json

from core_harness import IS_CONTROL, run_reproduction

SITES = "cdef"
LOSSY_INDEX = 2 if IS_CONTROL else 0


def shape_path(cluster, source, target, delay_ms=0, loss_ratio=0):
    indexes = f"{cluster.nodes.index(source)} {cluster.nodes.index(target)}"
    line = f"{indexes} 0 {delay_ms * 1000} 0 {int(loss_ratio * 1e6)} 0 0\n"
    cluster.processes["router"].stdin.write(line.encode())


async def check_slow_nodes(cluster):
    streams = [f"s{index}" for index in range(12)]
    await cluster.start_publishers(
        "a/0", streams, 1, rate_mbps=0.1, frame_rate=20, is_recorded=False
    )
    for site in SITES:
        for index in range(3):
            await cluster.start_viewers(f"{site}/{index}", streams)
    await asyncio.sleep(2)
    for site in SITES:
        for index in range(3):
            shape_path(cluster, f"{site}/{index}", f"{site}/{LOSSY_INDEX}", 0, 0.7)
        shape_path(cluster, "a/0", f"{site}/{LOSSY_INDEX}", 20, 0.7)
    await asyncio.sleep(15)
    results = {}
    for site in SITES:
        slow_count = int((await cluster.fetch_metrics(f"{site}/1"))["site_slow_nodes"])
        reply = json.loads((await cluster.fetch_url(f"{site}/1", "/v1/edges?count=16", 8080))[1])
        indexes = sorted(edge["index"] for edge in reply["edges"] if edge["site"] == site)
        results[site] = slow_count, indexes
    return (
        any(slow_count > 1 for slow_count, _ in results.values()),
        f"slow node count and offered nodes by site: {results}",
    )


run_reproduction(
    check_slow_nodes,
    sites={"a": ("east", 1)} | {site: ("east", 3) for site in SITES},
    links={("a", site): (20, 1000) for site in SITES},
)
