#!/usr/bin/python3
"""A link of 100 Mbit/s silently falls to 60, with a buffer of 150 ms. Live media uses 30.

Then eight clients beyond the link replay recordings. Expected: replay delays no live frame,
and 99% arrive. With --control, the link keeps its capacity; with --no-replay, nobody replays.
"""

import asyncio
import sys

from core_harness import (
    IS_CONTROL,
    get_option,
    get_time,
    run_reproduction,
    summarize_viewers,
    wait_until,
)

SEGMENT_COUNT = 5


async def check_live_frames(cluster):
    recordings = await cluster.start_publishers(
        "a/0", [f"east.old{index}" for index in range(8)], 0.5, rate_mbps=6
    )
    publishers = await cluster.start_publishers(
        "a/0",
        [f"east.live{index}" for index in range(10)],
        is_recorded=False,
        frame_rate=30,
        keyframe_factor=6,
    )
    viewers = await cluster.start_viewers("d/0", [entry.stream for entry in publishers])
    if not IS_CONTROL:
        cluster.shape_link("a", "d", rate_mbps=60, queue_ms=get_option("queue-ms", 150))
    await asyncio.sleep(3)
    start_time = get_time()
    await wait_until(
        lambda: all(len(entry.acknowledgement_times) >= SEGMENT_COUNT for entry in recordings),
        20,
        "the recordings are acknowledged",
    )
    for publisher in recordings:
        publisher.close_session()
    print("before the replays:", summarize_viewers(viewers, start_time))

    async def replay_recording(publisher):
        return [
            (await cluster.fetch_segment("d/0", publisher, index))[0] is None
            for index in range(0 if "--no-replay" in sys.argv else SEGMENT_COUNT)
        ]

    start_time = get_time()
    _, *failures = await asyncio.gather(asyncio.sleep(8), *map(replay_recording, recordings))
    result = summarize_viewers(viewers, start_time)
    ratio = result["gap_frames"] / (result["frames"] + result["gap_frames"])
    print(
        "times of the gaps:",
        sorted(
            {
                round(event[0] - start_time)
                for viewer in viewers
                for event in viewer.events
                if event[1] == "gap"
            }
        ),
    )
    return (
        ratio > 0.01,
        (
            f"{ratio:.1%} of the live frames were lost in "
            f"{get_time() - start_time:.0f} s; {sum(map(sum, failures))} fetches "
            f"failed; {result}"
        ),
    )


run_reproduction(
    check_live_frames,
    sites={"a": ("east", 1), "b": ("west", 1), "d": ("east", 1)},
    links={("a", "b"): (40, 1000), ("a", "d"): (120, 100)},
)
