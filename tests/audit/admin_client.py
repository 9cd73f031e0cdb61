"""Records which segments the admin API calls durable. RTMP and SRT have no other confirmation."""

import asyncio
import contextlib
import json

from .carrier import Carrier
from .deployment import ADMIN_PORT
from .segments import SegmentKey
from .stream_context import EdgeSelector, StreamContext

POLL_INTERVAL_RANGE_S = (2.0, 8.0)
REQUEST_TIMEOUT_S = 3.0


async def send_admin_request(stream: StreamContext, path: str) -> bytes:
    _, body = await Carrier(None, False).send_request(
        EdgeSelector(stream).choose_edge(), "GET", path, port_offset=ADMIN_PORT,
        token=stream.deployment.get_admin_token_path().read_text(),
    )
    return body


async def poll_durable_segments(stream: StreamContext) -> None:
    known_keys: set[SegmentKey] = set()
    while True:
        await asyncio.sleep(stream.generator.uniform(*POLL_INTERVAL_RANGE_S))
        with contextlib.suppress(OSError, EOFError, json.JSONDecodeError):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                body = await send_admin_request(stream, f"/v1/streams/{stream.name}/segments")
            entries = json.loads(body)["segments"]
            keys = {(e["generation"], int(e["start_nonce"], 16), e["index"]) for e in entries}
            stream.recorder.write_event("durable_segments", new_keys=sorted(keys - known_keys))
            known_keys |= keys
