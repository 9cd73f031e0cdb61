"""A directed run in which every kind of viewer misses the first keyframe of an RTMP takeover."""

import asyncio
import contextlib
import dataclasses
import random
import signal
from pathlib import Path

from .history import History
from .record import Recorder, read_events
from .relay_process import RelayProcess
from .rtmp_publisher import RtmpSession
from .stream_context import StreamContext
from .workload import DIRECTED_VIEWER_PROTOCOLS, RECORD_SUFFIX, run_viewer

TIMEOUT_S = 60.0
POLL_INTERVAL_S = 0.02
# 600 ms, after which the first keyframe has expired.
MISSED_FRAME_COUNT = 15


def load_history(stream: StreamContext) -> History:
    stream.recorder.flush_events()
    return History(read_events(Path(stream.recorder.file.name)), [])


async def wait_until_viewers_follow(stream: StreamContext, session_id: int) -> None:
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        if all(
            any(f["session"] == session_id and f["is_presented"] for f in viewer.list_frames())
            for viewer in load_history(stream).viewers.values()
        ):
            return


async def run_missed_keyframe(
    ingest: RelayProcess, egress: RelayProcess, directory: Path
) -> History:
    """Pause `egress`, the only edge of the viewers, during a takeover of a stream without audio."""
    name = f"{ingest.node.region}.missed-keyframe"
    recorder = Recorder(directory / (name + RECORD_SUFFIX))
    stream = StreamContext(name, ingest.deployment, recorder, random.Random(0), bitrate_kbps=300)
    viewer_deployment = dataclasses.replace(stream.deployment, nodes=[egress.node])
    viewer_stream = dataclasses.replace(stream, deployment=viewer_deployment)
    first, second = RtmpSession(stream, ingest.node), RtmpSession(stream, ingest.node)
    async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as tasks:
        with contextlib.ExitStack() as cleanup:
            for protocol in dict.fromkeys(DIRECTED_VIEWER_PROTOCOLS):
                cleanup.callback(tasks.create_task(run_viewer(viewer_stream, protocol)).cancel)
            cleanup.callback(tasks.create_task(first.run_session("start")).cancel)
            await wait_until_viewers_follow(stream, first.id)
            egress.send_signal(signal.SIGSTOP)
            cleanup.callback(tasks.create_task(second.run_session("switch")).cancel)
            while second.frame_count <= MISSED_FRAME_COUNT:
                await asyncio.sleep(POLL_INTERVAL_S)
            egress.send_signal(signal.SIGCONT)
            await wait_until_viewers_follow(stream, second.id)
    return load_history(stream)
