"""One connection of a publisher: the frame source and the events common to all protocols."""

import abc
import asyncio
import itertools
import time
from collections.abc import AsyncIterator

from .deployment import Node
from .media import FRAME_INTERVAL_US, FRAME_RATE, Frame, FrameType, create_payload
from .stream_context import StreamContext

KEYFRAME_INTERVAL_FRAMES = 50
KEYFRAME_SIZE_RATIO = 6
AUDIO_FRAME_BYTES = 160


class PublisherSession(abc.ABC):
    protocol: str
    keyframe_interval_frames = KEYFRAME_INTERVAL_FRAMES
    supports_audio = True

    def __init__(self, stream: StreamContext, edge: Node) -> None:
        self.stream = stream
        self.edge = edge
        self.id = stream.allocate_id()
        self.carrier = stream.choose_carrier(self.protocol)
        self.frame_count = 0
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
        self.write_event(
            "session_start", protocol=self.protocol, carrier=self.carrier.get_name(),
            edge=self.edge.name, cause=cause,
        )
        reason = "cancelled"
        try:
            await self.publish_frames()
        except (OSError, EOFError) as error:
            reason = str(error) or type(error).__name__
        finally:
            self.report_failure(reason)

    def create_frame(self, frame_type: FrameType, decode_time_us: int, size: float) -> Frame:
        index = self.frame_count
        self.frame_count += 1
        payload = create_payload(self.stream.name, self.id, index, frame_type, int(size))
        self.write_event("send", index=index, type=frame_type)
        return Frame(index, frame_type, decode_time_us, payload)

    async def generate_frames(self) -> AsyncIterator[Frame]:
        """Yield frames in real time; the caller sends each one at once."""
        mean_size = self.stream.bitrate_kbps * 125 / FRAME_RATE
        for video_index in itertools.count():
            if self.is_silent:
                return
            frame_type, scale = FrameType.DELTA, self.stream.generator.uniform(0.4, 1.4)
            if video_index % self.keyframe_interval_frames == 0 or self.is_keyframe_requested:
                frame_type, scale = FrameType.KEYFRAME, KEYFRAME_SIZE_RATIO
            self.is_keyframe_requested = False
            decode_time_us = video_index * FRAME_INTERVAL_US
            yield self.create_frame(frame_type, decode_time_us, mean_size * scale)
            if self.stream.has_audio and self.supports_audio:
                yield self.create_frame(FrameType.AUDIO, decode_time_us, AUDIO_FRAME_BYTES)
            if video_index == 0:  # The caller may have waited for an acceptance.
                start_time = time.monotonic()
            await asyncio.sleep(start_time + (video_index + 1) / FRAME_RATE - time.monotonic())
