"""Records which edges `/v1/edges` offers."""

import asyncio
import contextlib
import json
import time

from .stream_context import EdgeSelector, StreamContext

POLL_INTERVAL_S = 0.5
REQUEST_TIMEOUT_S = 1.0


async def poll_edge_lists(stream: StreamContext) -> None:
    path = f"/v1/edges?count={len(stream.deployment.nodes)}"
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        edge, carrier = EdgeSelector(stream).choose_edge(), stream.choose_carrier("http")
        start_time = time.monotonic()
        with contextlib.suppress(OSError, EOFError, json.JSONDecodeError):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                _, body = await carrier.send_request(edge, "GET", path)
            entries = json.loads(body)["edges"]
            stream.recorder.write_event(
                "edge_list", start_time=start_time, edge=edge.name,
                offered_edges=[f"{entry['site']}-{entry['index']}" for entry in entries],
            )
