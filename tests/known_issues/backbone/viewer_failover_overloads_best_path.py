#!/usr/bin/python3
"""Site m fails, and its viewers of 72 streams of 2 Mbit/s resume at b, 10 ms away.

The streams enter at four nodes of a. The best link from a to b has 80 Mbit/s and carries 15 other
streams. A path of 1,000 Mbit/s through x is 20 ms longer. Expected: the streams split, and
no viewer stalls for over 1 s. With --control, the best link has 1,000 Mbit/s; with
--nodes=1, one node ingests all streams.
"""

import asyncio

from core_harness import (
    IS_CONTROL,
    Viewer,
    encode_fields,
    get_option,
    get_time,
    run_reproduction,
    summarize_viewers,
)

NODE_COUNT = get_option("nodes", 4)
OPTIONS = {
    "is_recorded": False,
    "frame_rate": 25,
    "keyframe_factor": 6,
    "rate_mbps": 2,
    "accepts_keyframe_requests": True,
}


def resume_viewer(viewer: Viewer, connection):
    (generation, start_nonce, attempt, connection_id), end = viewer.next_position
    epoch = (
        encode_fields({1: generation})
        + b"\x11"
        + start_nonce.to_bytes(8, "little")
        + encode_fields({3: attempt})
        + b"\x21"
        + connection_id.to_bytes(8, "little")
    )
    viewer.connection.channels.pop(viewer.channel)
    viewer.connection, viewer.channel = connection, connection.add_channel(viewer)
    connection.send_control(viewer.channel, 3, {1: viewer.stream.encode(), 2: epoch, 3: end - 1})


async def check_failover(cluster):
    resident = [f"east.resident{index}" for index in range(15)]
    moving = [f"east.moving{index}" for index in range(72)]
    await asyncio.gather(
        *(
            cluster.start_publishers(
                f"a/{index}", (resident + moving)[index::NODE_COUNT], **OPTIONS
            )
            for index in range(NODE_COUNT)
        )
    )
    await asyncio.sleep(2)
    audiences = [
        await cluster.start_viewers(*entry) for entry in (("b/0", resident), ("m/0", moving))
    ]
    connection = await cluster.open_connection("b/0")
    await asyncio.sleep(5)
    start_time = get_time()
    cluster.kill_node("m/0")
    await asyncio.sleep(0.05)
    for viewer in audiences[1]:
        resume_viewer(viewer, connection)
    utilizations = []
    for _ in range(16):
        await asyncio.sleep(0.25)
        metrics = await cluster.fetch_metrics("a/0")
        utilizations.append(metrics['routing_link_utilization_ratio{neighbor="b"}'])
    resident_result, moving_result = (summarize_viewers(entry, start_time) for entry in audiences)
    return (
        moving_result["stalled"] + resident_result["stalled"] > 0,
        (
            f"peak utilization of a-b {max(utilizations):.2f}; moved: {moving_result}; "
            f"others: {resident_result}"
        ),
    )


run_reproduction(
    check_failover,
    sites={
        "a": ("east", NODE_COUNT),
        "x": ("east", 1),
        "y": ("east", 1),
        "m": ("west", 1),
        "b": ("west", 1),
    },
    links={
        ("a", "b"): (80, 1000 if IS_CONTROL else 80),
        ("a", "x"): (10, 1000),
        ("x", "b"): (90, 1000),
        ("a", "y"): (10, 1000),
        ("x", "y"): (10, 1000),
        ("a", "m"): (80, 1000),
        ("m", "b"): (10, 1000),
    },
)
