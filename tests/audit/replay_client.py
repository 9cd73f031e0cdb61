"""Lists and fetches a stream's segments, during the faults and once more after them."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

from . import native_connection as native
from .encoding import encode_field
from .segments import CHECKSUM_BYTES, SegmentKey, compute_digest, identify_frames
from .stream_context import EdgeSelector, StreamContext

SILENCE_TIMEOUT_S = 3.0
REQUEST_TIMEOUT_S = 20.0
RETRY_DELAY_S = 1.0
SAMPLE_INTERVAL_S = 10.0
SAMPLE_ATTEMPT_COUNT = 4
FINAL_ATTEMPT_COUNT = 10
FINAL_CONCURRENCY = 8
CHUNK_HEADER_BYTES = 5

Reply = TypeVar("Reply")


class ReplayClient:
    def __init__(self, stream: StreamContext, is_final: bool) -> None:
        self.stream = stream
        self.is_final = is_final
        self.edges = EdgeSelector(stream)
        self.token = stream.deployment.create_token(stream.name, "replay")

    async def send_request(
        self,
        control_type: int,
        fields: bytes,
        receive_reply: Callable[[native.NativeConnection], Awaitable[Reply]],
        attempt_count: int = SAMPLE_ATTEMPT_COUNT,
    ) -> tuple[Reply | None, list[str]]:
        """Try several edges. Return the reply, if any, and the errors before it."""
        errors: list[str] = []
        request = encode_field(1, self.stream.name.encode()) + fields
        for _ in range(FINAL_ATTEMPT_COUNT if self.is_final else attempt_count):
            edge, carrier = self.edges.choose_edge(), self.stream.choose_carrier("native")
            try:
                async with native.connect_native(edge, carrier, SILENCE_TIMEOUT_S) as connection:
                    connection.open_channel(control_type, request)
                    async with asyncio.timeout(REQUEST_TIMEOUT_S):
                        return await receive_reply(connection), errors
            except OSError as error:
                errors.append(f"{edge.name}: {error!r}")
                self.edges.record_failure(edge)
                await asyncio.sleep(RETRY_DELAY_S)
        return None, errors

    async def list_segments(self) -> list[SegmentKey]:
        start_time = time.monotonic()
        fields = encode_field(2, self.token)
        listing, errors = await self.send_request(native.LIST, fields, receive_listing)
        keys, missing_keys = listing or (None, [])
        self.stream.recorder.write_event(
            "listing", start_time=start_time, is_final=self.is_final, keys=keys,
            missing_keys=missing_keys, errors=errors,
        )
        return keys or []

    async def fetch_segment(
        self, key: SegmentKey, attempt_count: int = SAMPLE_ATTEMPT_COUNT
    ) -> None:
        start_time = time.monotonic()
        fields = encode_field(2, native.encode_triple(key)) + encode_field(3, self.token)
        content, errors = await self.send_request(
            native.FETCH, fields, receive_segment, attempt_count
        )
        self.stream.recorder.write_event(
            "fetch", start_time=start_time, is_final=self.is_final, key=key, errors=errors,
            digest=content and compute_digest(content),
            frames=identify_frames(self.stream.name, content) if content else [],
        )

    async def sample_segments(self) -> None:
        """Periodically fetch the newest listed segment and a random one."""
        while True:
            await asyncio.sleep(self.stream.generator.uniform(0.5, 1.5) * SAMPLE_INTERVAL_S)
            if keys := await self.list_segments():
                await self.fetch_segment(max(keys))
                await self.fetch_segment(self.stream.generator.choice(keys))

    async def fetch_all_segments(self) -> None:
        await self.fetch_segments(iter(await self.list_segments()))

    async def fetch_segments(self, keys: Iterator[SegmentKey]) -> None:
        async def fetch_remaining_segments() -> None:
            for key in keys:
                await self.fetch_segment(key)

        await asyncio.gather(*(fetch_remaining_segments() for _ in range(FINAL_CONCURRENCY)))


async def receive_listing(
    connection: native.NativeConnection,
) -> tuple[list[SegmentKey], list[SegmentKey]]:
    """Return the keys of all entries, and of those with `is_missing`."""
    entries = (await connection.receive_control(native.SEGMENT_LIST)).message.list_messages(1)
    keys = [native.decode_epoch(entry.get_message(1))[:3] for entry in entries]
    return keys, [key for key, entry in zip(keys, entries) if entry.get_integer(4)]


async def receive_segment(connection: native.NativeConnection) -> bytes:
    """Return the segment without its checksum."""
    chunks = []
    while True:
        body = (await connection.receive_delivery()).body
        chunks.append(body[CHUNK_HEADER_BYTES:])
        if body[CHUNK_HEADER_BYTES - 1]:
            return b"".join(chunks)[:-CHECKSUM_BYTES]
