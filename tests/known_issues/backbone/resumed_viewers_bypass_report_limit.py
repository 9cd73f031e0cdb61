#!/usr/bin/python3
"""Thirty sites watch one stream. At each, one viewer per second resumes, as after a lost
connection.

Expected: the root site and the ingest site get at most 32 reports in 2 s. With --control, those
viewers subscribe without a resume position.
"""

import asyncio

from overlay_harness import (
    IS_CONTROL,
    Cluster,
    Site,
    encode_fields,
    run_reproduction,
    start_publishers,
    start_viewers,
    wait_for_frames,
)

SITE_COUNT = 33
MAX_REPORT_COUNT = 32
CELL = '[[cells]]\nregion = "east"\nversion = 1\nmembers = ["s0/0", "s1/0", "s2/0"]\n'


def encode_epoch(generation, start_nonce, attempt, connection_id):
    return (
        encode_fields({1: generation, 3: attempt})
        + b"\x11"
        + start_nonce.to_bytes(8, "little")
        + b"\x21"
        + connection_id.to_bytes(8, "little")
    )


async def check_report_count(directory):
    names = [f"s{index}" for index in range(SITE_COUNT)]
    links = {(names[(index - 1) // 3], names[index]): 0 for index in range(1, SITE_COUNT)}
    with Cluster(
        directory, [Site(name) for name in names], links, ["edge.workers=1"], topology_suffix=CELL
    ) as cluster:
        await cluster.start_nodes()
        await start_publishers(cluster, "s0/0", ["celebrity"])
        viewers = []
        for node in cluster.list_nodes()[3:]:
            viewers += await start_viewers(cluster, node, ["celebrity"])
        await wait_for_frames(viewers)

        for _ in range(10):
            for viewer in viewers:
                _, epoch, sequence, _ = viewer.frames[-1]
                resume_fields = {} if IS_CONTROL else {2: encode_epoch(*epoch), 3: sequence}
                channel = viewer.connection.add_channel(None)
                viewer.connection.send_control(channel, 3, {1: b"celebrity", **resume_fields})
                await asyncio.sleep(1 / len(viewers))

        peaks = {}
        for node in cluster.list_nodes()[:3]:
            counts = (await cluster.fetch_json(node, "/v1/stream-statistics"))[
                "home_directory_messages"
            ]
            peaks[node] = max(counts.values(), default=0)
        return (
            max(peaks.values()) > MAX_REPORT_COUNT,
            f"home_directory_messages in 2 s, with the ingest at s0/0: {peaks}",
        )


run_reproduction(check_report_count)
