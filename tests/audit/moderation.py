"""A backend that stops, bans and revokes, against clients that keep coming back."""

import asyncio
import contextlib
import dataclasses
import json
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from .admin_client import poll_durable_segments
from .broadcaster import Broadcaster
from .carrier import Carrier
from .deployment import ADMIN_PORT, Deployment
from .event_client import EventClient
from .native_viewer import NativeViewer
from .stream_context import EdgeSelector, StreamContext
from .workload import RECORD_SUFFIX, create_stream, record_lag

VIEWER_COUNT = 4
ACTIONS = ("stop", "ban", "revocation")
REQUEST_TIMEOUT_S = 1.5
RETRY_DELAY_S = 0.05
PAUSE_RANGE_S = (1.5, 3.0)
# How long the clients keep trying during a ban, or with a revoked token.
HOLD_RANGE_S = (2.5, 4.0)


async def send_until_confirmed(
    stream: StreamContext, method: str, path: str, **body: object
) -> dict[str, Any]:
    """Return the reply, with the key `node` added."""
    edges, token = EdgeSelector(stream), stream.deployment.get_admin_token_path().read_text()
    content = "" if method == "GET" else json.dumps(body)
    while True:
        edge = edges.choose_edge()
        with contextlib.suppress(OSError, EOFError, json.JSONDecodeError):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                _, reply = await Carrier(None, False).send_request(
                    edge, method, path, content, ADMIN_PORT, token, "application/json"
                )
            return dict(json.loads(reply), node=edge.name)
        edges.record_failure(edge)
        await asyncio.sleep(RETRY_DELAY_S)


async def moderate_stream(stream: StreamContext) -> None:
    """Each event has the time of the reply, and as `end_time` that at which the backend relents."""
    generator, claims = stream.generator, stream.deployment.claims
    path = f"/v1/streams/{stream.name}"
    while True:
        for action in generator.sample(ACTIONS, len(ACTIONS)):
            await asyncio.sleep(generator.uniform(*PAUSE_RANGE_S))
            start_time = time.monotonic()
            if action == "revocation":
                user = claims["uid"]
                reply = await send_until_confirmed(stream, "POST", "/v1/revocations", user_id=user)
            else:
                ban_s = 3600 if action == "ban" else 0
                reply = await send_until_confirmed(stream, "POST", f"{path}/stop", ban_s=ban_s)
            reply_time = time.monotonic()
            await asyncio.sleep(0 if action == "stop" else generator.uniform(*HOLD_RANGE_S))
            stream.recorder.write_event(
                "moderation", action=action, start_time=start_time, time=reply_time,
                end_time=time.monotonic(), generation=reply.get("generation"),
                user_id=claims["uid"], node=reply["node"],
                pending_sites=reply.get("pending_sites", []),
            )
            if action == "ban":
                await send_until_confirmed(stream, "DELETE", f"{path}/ban")
            elif action == "revocation":
                claims["uid"] = f"{stream.name}-{stream.allocate_id()}"


async def run_moderated_workload(
    deployment: Deployment, directory: Path, stream_numbers: list[int], duration_s: float,
    run_backend: Callable[[StreamContext, float], Coroutine[None, None, None]] | None = None,
    concurrent_start_ratio: float = 0,
) -> None:
    """`run_backend` gets each recorded stream, with tokens that are never revoked."""
    streams = [create_stream(deployment, directory, n, RECORD_SUFFIX) for n in stream_numbers]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(duration_s), asyncio.TaskGroup() as tasks:
            tasks.create_task(record_lag(streams))
            for stream in streams:
                if stream.is_recorded:
                    tasks.create_task(poll_durable_segments(stream))
                if run_backend and stream.is_recorded:
                    tasks.create_task(run_backend(dataclasses.replace(stream), duration_s))
                stream.deployment = dataclasses.replace(deployment, claims={"uid": stream.name})
                stream.concurrent_start_ratio = concurrent_start_ratio
                # Starting a process for each refused attempt would overload the machine.
                protocols = stream.publisher_protocols
                stream.publisher_protocols = tuple(p for p in protocols if p != "library")
                tasks.create_task(Broadcaster(stream, tasks).run_sessions())
                tasks.create_task(moderate_stream(stream))
                tasks.create_task(EventClient(stream, "live").poll_events())
                for viewer_id in [stream.allocate_id() for _ in range(VIEWER_COUNT)]:
                    stream.recorder.write_event("viewer_start", viewer=viewer_id, protocol="native")
                    tasks.create_task(NativeViewer(stream, viewer_id, True).watch_stream())
    for stream in streams:
        stream.recorder.end_record()
