"""A native publisher that cuts its own segments and uploads the unacknowledged ones again."""

import asyncio
import struct
import time
from dataclasses import dataclass, field

from . import native_connection as native
from .deployment import Node
from .encoding import encode_field, encode_varint, encode_zigzag
from .media import encode_media
from .publisher_session import KEYFRAME_INTERVAL_FRAMES, PublisherSession
from .segments import append_checksum, compute_digest, encode_segment
from .stream_context import StreamContext

SILENCE_TIMEOUT_S = 0.25
ACCEPT_TIMEOUT_S = 3.0
IN_SEGMENT, FIRST_IN_SEGMENT, LAST_IN_SEGMENT = 1, 2, 4
CHUNK_BYTES = 32768
CHUNK_INTERVAL_S = 0.02


@dataclass
class Broadcast:
    """The state of one user's start, which outlives its sessions."""

    ticket: bytes = b""
    attempt_count: int = 0
    next_segment_index: int = 0
    unacknowledged_segments: dict[int, bytes] = field(default_factory=dict)
    claimants: list[PublisherSession] = field(default_factory=list)


class NativeSession(PublisherSession):
    protocol = "native"

    def __init__(self, stream: StreamContext, edge: Node, broadcast: Broadcast) -> None:
        super().__init__(stream, edge)
        self.broadcast = broadcast
        self.is_segmenting = stream.is_recorded
        self.epoch: native.Epoch = (0, 0, 0, 0)
        self.segment_index = 0
        self.segment_frames: list[bytes] = []
        self.last_frame_index = 0

    async def publish_frames(self) -> None:
        async with native.connect_native(self.edge, self.carrier, SILENCE_TIMEOUT_S) as connection:
            async with asyncio.timeout(ACCEPT_TIMEOUT_S):
                await self.claim_stream(connection)
            backfill = dict(self.broadcast.unacknowledged_segments)
            tasks = [
                asyncio.create_task(self.send_frames(connection)),
                asyncio.create_task(self.upload_segments(connection, backfill)),
            ]
            try:
                while True:
                    try:
                        self.handle_delivery(await connection.receive_delivery())
                    except native.EdgeUnavailableError as error:
                        # Keep sending, as a second publisher would: the edge may come back.
                        self.stop_segmenting()
                        self.report_failure(str(error))
            finally:
                for task in tasks:
                    task.cancel()
                self.stop_segmenting()

    async def claim_stream(self, connection: native.NativeConnection) -> None:
        token = self.stream.deployment.create_publish_token(self.stream.name)
        credentials = encode_field(1, self.stream.name.encode()) + encode_field(2, token)
        if not self.broadcast.ticket:
            connection.open_channel(native.REQUEST_TICKET, credentials)
            reply = await connection.receive_control(native.TICKET)
            self.broadcast.ticket = reply.message.get_bytes(1)
        claim = encode_field(3, self.broadcast.ticket)
        claim += encode_field(4, self.broadcast.attempt_count)
        claim += encode_field(5, self.stream.is_recorded) + encode_field(6, True)
        if self.broadcast.claimants and self.stream.generator.random() < self.stream.closing_ratio:
            for session in self.broadcast.claimants:
                session.is_silent = True
            claim += encode_field(10, True)
        self.broadcast.claimants.append(self)
        self.broadcast.attempt_count += 1
        connection.open_channel(native.CLAIM, credentials + claim)
        reply = await connection.receive_control(native.ACCEPTED)
        self.epoch = native.decode_epoch(reply.message.get_message(1))
        self.write_event("accept", time=reply.time, epoch=self.epoch)

    def handle_delivery(self, delivery: native.Delivery) -> None:
        if delivery.control_type == native.KEYFRAME_REQUESTED:
            self.is_keyframe_requested = True
        elif delivery.control_type == native.SEGMENT_ACKNOWLEDGED:
            key = native.decode_epoch(delivery.message)[:3]
            self.write_event("acknowledgement", key=key)
            self.broadcast.unacknowledged_segments.pop(key[2], None)

    async def send_frames(self, connection: native.NativeConnection) -> None:
        async for frame in self.generate_frames():
            edge_time_us = int((time.monotonic() + connection.get_max_clock_offset()) * 1e6)
            media = encode_media(frame, self.stream.has_audio)
            header = encode_varint(encode_zigzag(edge_time_us))
            header += self.add_to_segment(frame.frame_index, media)
            connection.send_message(native.FRAME, header + media)

    def add_to_segment(self, index: int, media: bytes) -> bytes:
        """Return the frame's segment flags and segment index."""
        if not self.is_segmenting:
            return b"\0"
        flags = IN_SEGMENT
        if not self.segment_frames:
            flags |= FIRST_IN_SEGMENT
            self.segment_index = self.broadcast.next_segment_index
            self.broadcast.next_segment_index += 1
        self.segment_frames.append(media)
        self.last_frame_index = index
        if len(self.segment_frames) == KEYFRAME_INTERVAL_FRAMES * (1 + self.stream.has_audio):
            flags |= LAST_IN_SEGMENT
            self.finish_segment()
        return struct.pack(">BI", flags, self.segment_index)

    def finish_segment(self) -> None:
        key = (*self.epoch[:2], self.segment_index)
        content = encode_segment(self.stream.name, key, self.segment_frames)
        self.broadcast.unacknowledged_segments[self.segment_index] = content
        self.write_event(
            "segment", key=key, digest=compute_digest(content), last_index=self.last_frame_index,
            first_index=self.last_frame_index + 1 - len(self.segment_frames),
        )
        self.segment_frames = []

    def stop_segmenting(self) -> None:
        """Leave the incomplete segment to the broadcast's next session."""
        self.is_segmenting = False
        if self.segment_frames:
            self.finish_segment()

    async def upload_segments(
        self, connection: native.NativeConnection, segments: dict[int, bytes]
    ) -> None:
        for index, content in segments.items():
            content = await append_checksum(content)
            for offset in range(0, len(content), CHUNK_BYTES):
                end = offset + CHUNK_BYTES
                header = struct.pack(">IB", index, end >= len(content))
                connection.send_message(native.SEGMENT, header + content[offset:end])
                await asyncio.sleep(CHUNK_INTERVAL_S)
