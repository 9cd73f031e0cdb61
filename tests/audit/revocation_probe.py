"""After the run, presents a token of each revoked user, and one of another user, to every edge."""

import asyncio
import dataclasses
import time
from pathlib import Path

from .carrier import Carrier
from .deployment import Deployment, Node
from .record import read_events
from .stream_context import StreamContext
from .workload import FINAL_REPLAY_SUFFIX, RECORD_SUFFIX, create_stream

# A node that has booted answers 503 until it has every revocation.
CATCH_UP_TIMEOUT_S = 10.0
RETRY_DELAY_S = 0.2


async def request_status(stream: StreamContext, edge: Node, user_id: str) -> int:
    deployment = dataclasses.replace(stream.deployment, claims={"uid": user_id})
    token = deployment.create_token(stream.name, "replay").decode()
    path = f"/replay/{stream.name}/index.m3u8?token={token}"
    deadline = time.monotonic() + CATCH_UP_TIMEOUT_S
    while True:
        try:
            status_line, _ = await Carrier(None, False).send_request(edge, "GET", path)
        except ConnectionError as error:
            status_line = str(error)
        status = int(status_line.split()[1])
        if status != 503 or time.monotonic() > deadline:
            return status
        await asyncio.sleep(RETRY_DELAY_S)


async def probe_revocations(
    deployment: Deployment, directory: Path, stream_numbers: list[int]
) -> None:
    for number in stream_numbers:
        stream = create_stream(deployment, directory, number, FINAL_REPLAY_SUFFIX)
        requests = read_events(directory / (stream.name + RECORD_SUFFIX), "moderation")
        user_ids = [request["user_id"] for request in requests if request["action"] == "revocation"]
        for user_id in [*user_ids, f"{stream.name}-unrevoked"]:
            for edge in deployment.nodes:
                status = await request_status(stream, edge, user_id)
                stream.recorder.write_event(
                    "token_probe", user_id=user_id, edge=edge.name, status=status
                )
        stream.recorder.end_record()
