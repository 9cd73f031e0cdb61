#!/usr/bin/python3
"""The first keyframe of an SRT publisher expires during its claim, if the quorum is distant.

The round trip to the registrars is 440 ms. With --control, it is 20 ms.
"""

import asyncio
import subprocess

from overlay_harness import (
    IS_CONTROL,
    Cluster,
    Site,
    get_time,
    run_reproduction,
    start_viewers,
    wait_for_frames,
)

CELL = '[[cells]]\nregion = "east"\nversion = 1\nmembers = ["a/0", "b/0", "c/0"]\n'
FFMPEG_COMMAND = (
    "ffmpeg -v error -nostdin -re -f lavfi -i testsrc2=size=160x90:rate=25 -t 10 -c:v libx264"
    " -preset ultrafast -tune zerolatency -g 50 -f mpegts -srt_streamid live/show"
)


async def check_first_frame(directory):
    delay_ms = 10 if IS_CONTROL else 220
    links = {("a", "b"): 5, ("a", "c"): 5, ("b", "c"): 5, ("a", "p"): delay_ms}
    sites = [Site(name) for name in "abcp"]
    with Cluster(directory, sites, links, uses_proxy=True, topology_suffix=CELL) as cluster:
        await cluster.start_nodes()
        (viewer,) = await start_viewers(cluster, "b/0", ["show"])
        await asyncio.sleep(2)
        start_time = get_time()
        url = f"srt://{cluster.get_host('p/0')}:1935"
        cluster.client_processes.append(subprocess.Popen([*FFMPEG_COMMAND.split(), url]))
        await wait_for_frames([viewer])
        arrival_time, _, sequence, _ = viewer.frames[0]
        return (
            sequence > 0,
            f"the viewer started at frame {sequence}, after {arrival_time - start_time:.2f} s",
        )


run_reproduction(check_first_frame)
