"""A backend that bans some of many idle names, and reads the bans of all of them."""

import asyncio
import contextlib
import random
import time
from pathlib import Path

from .deployment import Deployment
from .moderation import send_until_confirmed
from .record import Recorder
from .stream_context import StreamContext

BANS_FILE = "names.bans"
NAME_COUNT = 48
# Of each four names, one alternates between ban and unban, one is banned once, and two never are.
CHANGE_COUNTS = (10_000, 1, 0, 0)
# Two requests for a name are never so close that they count as simultaneous.
PAUSE_RANGE_S = (0.5, 2.0)
# Each ban is longer than the previous one by this, so its `banned_until` identifies it.
BAN_STEP_S = 1000
FINAL_READ_TIMEOUT_S = 30.0


def create_contexts(deployment: Deployment, recorder: Recorder) -> list[StreamContext]:
    regions = sorted({node.region for node in deployment.nodes})
    names = [f"{regions[index % len(regions)]}.idle-{index}" for index in range(NAME_COUNT)]
    return [StreamContext(name, deployment, recorder, random.Random(name)) for name in names]


async def read_ban(stream: StreamContext) -> None:
    reply = await send_until_confirmed(stream, "GET", f"/v1/streams/{stream.name}/ban")
    stream.recorder.write_event(
        "ban_read", name=stream.name, node=reply["node"], banned_until=reply["banned_until"]
    )


async def change_ban(stream: StreamContext, ban_s: int) -> None:
    """Lift the ban if `ban_s` is 0. The request can take effect without its reply."""
    path, fields = f"/v1/streams/{stream.name}", {"name": stream.name}
    fields["banned_until"] = time.time() + ban_s if ban_s else None
    stream.recorder.write_event("ban_request", **fields)
    if ban_s:
        await send_until_confirmed(stream, "POST", f"{path}/stop", ban_s=ban_s)
    else:
        await send_until_confirmed(stream, "DELETE", f"{path}/ban")
    stream.recorder.write_event("ban_confirmation", **fields)


async def change_and_read_ban(stream: StreamContext, change_count: int) -> None:
    """A request that times out is repeated at another node, and stays queued at a paused one."""
    index = 0
    while True:
        if index < change_count:
            await change_ban(stream, 0 if index % 2 else (index + 2) * BAN_STEP_S)
        index += 1
        await asyncio.sleep(stream.generator.uniform(*PAUSE_RANGE_S) * (1 if change_count else 4))
        await read_ban(stream)


async def run_ban_workload(deployment: Deployment, directory: Path, duration_s: float) -> None:
    recorder = Recorder(directory / BANS_FILE)
    with contextlib.closing(recorder.file), contextlib.suppress(TimeoutError):
        async with asyncio.timeout(duration_s), asyncio.TaskGroup() as tasks:
            streams = create_contexts(deployment, recorder)
            # Registrars store nothing for a name before its first broadcast or stop.
            await asyncio.gather(
                *(send_until_confirmed(s, "POST", f"/v1/streams/{s.name}/stop") for s in streams)
            )
            # Before an upgrade, release 0.4.0 would copy a ban to the other names of its commit.
            await asyncio.sleep(min(PAUSE_RANGE_S))
            for index, stream in enumerate(streams):
                change_count = CHANGE_COUNTS[index % len(CHANGE_COUNTS)]
                tasks.create_task(change_and_read_ban(stream, change_count))


async def read_final_bans(deployment: Deployment, directory: Path) -> None:
    recorder = Recorder(directory / BANS_FILE)
    async with asyncio.timeout(FINAL_READ_TIMEOUT_S):
        await asyncio.gather(*map(read_ban, create_contexts(deployment, recorder)))
    recorder.end_record()
