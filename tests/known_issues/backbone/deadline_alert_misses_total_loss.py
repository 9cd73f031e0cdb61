#!/usr/bin/python3
"""The one-way delay of a site's only path rises to 600 ms, so that its viewers get no frame.

Expected: the expression of `ZephyrFramesMissDeadline`, or of another alert, stays true.
--control raises the delay to 200 ms, at which the frames arrive.
"""

import asyncio

from overlay_harness import (
    IS_CONTROL,
    Cluster,
    Site,
    get_time,
    run_reproduction,
    start_publishers,
    start_viewers,
    wait_for_frames,
)

CELL = '[[cells]]\nregion = "east"\nversion = 1\nmembers = ["a/0", "b/0", "c/0"]\n'
STREAMS = [f"stream-{index}" for index in range(5)]
COUNTERS = [("v/0", "egress_gap_frames_total"), ("a/0", "ingest_shed_frames_total")]


async def sum_alert_counters(cluster):
    return sum([(await cluster.fetch_metrics(node))[name] for node, name in COUNTERS])


async def check_alert(directory):
    links = {("a", "b"): 5, ("a", "c"): 5, ("b", "c"): 5, ("a", "v"): 20}
    with Cluster(
        directory, [Site(name) for name in "abcv"], links, uses_proxy=True, topology_suffix=CELL
    ) as cluster:
        await cluster.start_nodes()
        await start_publishers(cluster, "a/0", STREAMS)
        viewers = await start_viewers(cluster, "v/0", STREAMS)
        await wait_for_frames(viewers)
        cluster.shape_link("a", "v", delay_ms=200 if IS_CONTROL else 600)
        await asyncio.sleep(8)
        start_time, start_count = get_time(), await sum_alert_counters(cluster)
        await asyncio.sleep(10)
        increase = await sum_alert_counters(cluster) - start_count
        frame_count = sum(viewer.count_frames(start_time) for viewer in viewers)
        metrics = await cluster.fetch_metrics("v/0")
        gauges = [
            metrics[name]
            for name in (
                'routing_link_up{neighbor="a"}',
                "routing_reachable_sites",
                "session_isolated",
            )
        ]
        return (
            frame_count < 900 and increase == 0 and gauges == [1, 4, 0],
            (
                f"{frame_count} of 1,000 frames arrived; the gap and shed counters rose by"
                f" {increase}; link up, reachable sites, isolated: {gauges}; /healthz"
                f" {(await cluster.fetch_url('v/0', '/healthz'))[0]}"
            ),
        )


run_reproduction(check_alert)
