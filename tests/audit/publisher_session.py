"""One connection of a publisher: the frame source and the events common to both protocols."""

import abc
import asyncio
import time
from collections.abc import AsyncIterator

from .deployment import Node
from .media import FRAME_RATE, create_payload
from .stream_context import StreamContext

KEYFRAME_INTERVAL_FRAMES = 50
KEYFRAME_SIZE_RATIO = 6


class PublisherSession(abc.ABC):
    protocol: str

    def __init__(self, stream: StreamContext, edge: Node) -> None:
        self.stream = stream
        self.edge = edge
        self.id = stream.allocate_id()
        self.is_silent = False
        self.is_keyframe_requested = False
        # The reason for which the broadcaster must start another session.
        self.failure: asyncio.Future[str] = asyncio.get_running_loop().create_future()

    @abc.abstractmethod
    async def publish_frames(self) -> None:
        """Connect and publish until an OSError or EOFError ends the session."""

    def write_event(self, kind: str, **fields: object) -> None:
        self.stream.recorder.write_event(kind, session=self.id, **fields)

    def report_failure(self, reason: str) -> None:
        if not self.failure.done():
            self.write_event("session_end", reason=reason)
            self.failure.set_result(reason)

    async def run_session(self, cause: str) -> None:
        self.write_event("session_start", protocol=self.protocol, edge=self.edge.name, cause=cause)
        reason = "cancelled"
        try:
            await self.publish_frames()
        except (OSError, EOFError) as error:
            reason = str(error) or type(error).__name__
        finally:
            self.report_failure(reason)

    async def generate_frames(self) -> AsyncIterator[tuple[int, bool, bytes]]:
        """Yield each frame's index, keyframe flag and payload; the caller sends it at once."""
        start_time, index = time.monotonic(), 0
        mean_size = self.stream.bitrate_kbps * 125 / FRAME_RATE
        while not self.is_silent:
            is_keyframe = index % KEYFRAME_INTERVAL_FRAMES == 0 or self.is_keyframe_requested
            self.is_keyframe_requested = False
            scale = KEYFRAME_SIZE_RATIO if is_keyframe else self.stream.generator.uniform(0.4, 1.4)
            size = int(mean_size * scale)
            payload = create_payload(self.stream.name, self.id, index, is_keyframe, size)
            self.write_event("send", index=index, is_keyframe=is_keyframe)
            yield index, is_keyframe, payload
            index += 1
            await asyncio.sleep(start_time + index / FRAME_RATE - time.monotonic())
