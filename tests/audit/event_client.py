"""A backend that follows GET /v1/events, at another node for each request."""

import asyncio
import contextlib
import dataclasses
import json
import random
import time

from .admin_client import REQUEST_TIMEOUT_S, send_admin_request
from .stream_context import StreamContext

POLL_INTERVAL_RANGE_S = (0.2, 2.0)
PAGE_LIMITS = (3, 1000)
MAX_FINAL_READ_S = 30


class EventClient:
    def __init__(self, stream: StreamContext, reader: str, cursor: str = "") -> None:
        # With its own generator, it does not change the other clients' random choices.
        self.stream = dataclasses.replace(stream, generator=random.Random(stream.name + reader))
        self.reader, self.cursor = reader, cursor

    async def read_page(self, limit: int) -> bool:
        """Record the stream's events. Return whether the page was the last one of every cell."""
        with contextlib.suppress(OSError, EOFError, json.JSONDecodeError):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                path = f"/v1/events?limit={limit}&after={self.cursor}"
                page = json.loads(await send_admin_request(self.stream, path))
            self.cursor = page["next_cursor"]
            is_complete = not (page["has_more"] or page["unreachable_cells"])
            self.stream.recorder.write_event(
                "event_page", reader=self.reader, cursor=self.cursor, is_complete=is_complete,
                unix_time=time.time(),
                events=[event for event in page["events"] if event["stream"] == self.stream.name],
            )
            return is_complete
        return False

    async def poll_events(self) -> None:
        generator = self.stream.generator
        while True:
            await asyncio.sleep(generator.uniform(*POLL_INTERVAL_RANGE_S))
            await self.read_page(generator.choice(PAGE_LIMITS))

    async def read_to_end(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_FINAL_READ_S):
                while not await self.read_page(max(PAGE_LIMITS)):
                    await asyncio.sleep(0.05)
