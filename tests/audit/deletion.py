"""A backend that deletes recordings, and clients that keep asking for the deleted segments."""

import asyncio
import contextlib
import hashlib
import re
import time
from pathlib import Path

from .deployment import Deployment
from .history import History
from .moderation import send_until_confirmed
from .record import read_events
from .replay_client import ReplayClient
from .segments import SegmentKey
from .stream_context import StreamContext
from .workload import FINAL_REPLAY_SUFFIX, RECORD_SUFFIX, create_stream

PAUSE_RANGE_S = (1.0, 3.0)
DELETE_ALL_PROBABILITY = 0.25
# No deletion starts this close to the end, so that the final replay has broadcasts to check.
FINAL_PERIOD_S = 10.0
MAX_GENERATION = 2**53
ERASURE_TIMEOUT_S = 30.0


def format_deletion_path(stream: StreamContext, first: int, last: int) -> str:
    query = f"?generation={first}" if first else f"?last_generation={last}"
    return f"/v1/streams/{stream.name}/recordings{query if last < MAX_GENERATION else ''}"


async def delete_recordings(stream: StreamContext, duration_s: float) -> None:
    """A request can take effect without its reply, so each has an event of its own."""
    generator, client = stream.generator, ReplayClient(stream, is_final=False)
    end_time = time.monotonic() + (duration_s - FINAL_PERIOD_S) * stream.deletion_period_ratio
    deleted_keys: list[SegmentKey] = []
    while True:
        await asyncio.sleep(generator.uniform(*PAUSE_RANGE_S))
        keys = await client.list_segments()
        if deleted_keys:
            await client.fetch_segment(generator.choice(deleted_keys), attempt_count=1)
        if not keys or time.monotonic() > end_time:
            continue
        key = generator.choice(keys)
        # This fills the caches of an edge and of a store.
        await client.fetch_segment(key)
        is_all = generator.random() < DELETE_ALL_PROBABILITY
        first, last = (0, MAX_GENERATION) if is_all else (key[0], key[0])
        stream.recorder.write_event("deletion_request", generations=[first, last])
        path = format_deletion_path(stream, first, last)
        reply = await send_until_confirmed(stream, "DELETE", path)
        stream.recorder.write_event(
            "deletion", generations=[first, reply["last_generation"]], is_erased=reply["is_erased"]
        )
        deleted_keys.append(key)
        await client.fetch_segment(key, attempt_count=1)
        await client.list_segments()


def list_generations_on_disk(name: str, data_directory: Path) -> set[int]:
    """Stores, the spool and its journal all have the encoding of docs/internals/storage.md."""
    prefix = re.escape(b"ZSEG\x01" + hashlib.sha256(name.encode()).digest()[:8])
    generations = set()
    for path in data_directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            matches = re.findall(prefix + b"(.{8})", path.read_bytes(), re.DOTALL)
            generations |= {int.from_bytes(match, "big") for match in matches}
    return generations


async def inspect_disks(
    deployment: Deployment, directory: Path, stream_numbers: list[int], disks: dict[str, Path]
) -> None:
    """Repeat each deletion until every node confirms it, and record what the disks have then."""
    for number in stream_numbers:
        stream = create_stream(deployment, directory, number, FINAL_REPLAY_SUFFIX)
        # A repetition would hide a deletion that the nodes have forgotten.
        await ReplayClient(stream, is_final=False).list_segments()
        events = read_events(directory / (stream.name + RECORD_SUFFIX), "deletion")
        for deletion in History(events, []).deletions:
            path = format_deletion_path(stream, *deletion["generations"])
            async with asyncio.timeout(ERASURE_TIMEOUT_S):
                while not (await send_until_confirmed(stream, "DELETE", path))["is_erased"]:
                    await asyncio.sleep(1)
        for node, disk in disks.items():
            generations = sorted(list_generations_on_disk(stream.name, disk))
            stream.recorder.write_event("disk_content", node=node, generations=generations)
        stream.recorder.end_record()
