"""Runs short streams with new names, each with several short-lived publishers and viewers."""

import asyncio
import collections
import contextlib
import dataclasses
import random
import time
from pathlib import Path

from ..deployment import Deployment
from ..stream_context import StreamContext
from ..webrtc_peer import handle_task_exception
from .clients import SUCCESS_EVENTS, VIEWERS, Clients, list_publishers

CONCURRENT_STREAM_COUNT = 14
PUBLISHERS_PER_STREAM, VIEWERS_PER_STREAM = 2, 8
MAX_START_DELAY_S = 4.0
CLIENT_LIFETIME_RANGE_S = (0.05, 6.0)
BITRATES_KBPS = (100, 300, 1000)


class SuccessRecorder:
    """Replaces a Recorder for one client."""

    has_succeeded = False

    def write_event(self, kind: str, **_: object) -> None:
        self.has_succeeded |= kind in SUCCESS_EVENTS


class Churn:
    def __init__(self, deployment: Deployment, clip: Path, seed: int) -> None:
        self.deployment = deployment
        self.publishers = list_publishers(clip)
        self.generator = random.Random(seed)
        self.counts = collections.Counter(dict.fromkeys([*self.publishers, *VIEWERS], 0))

    async def run_client(self, stream: StreamContext, clients: Clients) -> None:
        weights = [weight for weight, _ in clients.values()]
        (name,) = self.generator.choices(list(clients), weights)
        recorder = SuccessRecorder()
        await asyncio.sleep(self.generator.uniform(0, MAX_START_DELAY_S))
        with contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(self.generator.uniform(*CLIENT_LIFETIME_RANGE_S)):
                await clients[name][1](dataclasses.replace(stream, recorder=recorder))
        self.counts[name] += recorder.has_succeeded

    async def run_streams(self, end_time: float) -> None:
        while time.monotonic() < end_time:
            region = self.generator.choice(self.deployment.nodes).region
            stream = StreamContext(
                f"{region}.soak-{self.generator.getrandbits(64):x}", self.deployment,
                SuccessRecorder(), self.generator, self.generator.choice(BITRATES_KBPS),
                has_audio=self.generator.random() < 0.5,
            )
            groups = [self.publishers] * PUBLISHERS_PER_STREAM + [VIEWERS] * VIEWERS_PER_STREAM
            await asyncio.gather(*(self.run_client(stream, clients) for clients in groups))
            self.counts["streams"] += 1

    async def run_concurrent_streams(self, end_time: float) -> None:
        asyncio.get_running_loop().set_exception_handler(handle_task_exception)
        await asyncio.gather(*(self.run_streams(end_time) for _ in range(CONCURRENT_STREAM_COUNT)))


def run_churn(
    deployment: Deployment, clip: Path, seed: int, end_time: float
) -> collections.Counter[str]:
    """Return the number of streams, and of served clients of each kind."""
    churn = Churn(deployment, clip, seed)
    asyncio.run(churn.run_concurrent_streams(end_time))
    return churn.counts
