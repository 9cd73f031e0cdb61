"""Runs all clients of some streams, and writes one record per stream."""

import asyncio
import contextlib
import dataclasses
import random
import time
from collections.abc import Sequence
from pathlib import Path

from .admin_client import poll_durable_segments
from .broadcaster import Broadcaster
from .browser_viewer import BrowserViewer
from .deployment import ADDED_REGIONS, Deployment
from .edge_list_client import poll_edge_lists
from .event_client import EventClient
from .flv_viewers import watch_tags
from .history import NATIVE_VIEWER_PROTOCOLS, get_key
from .hls_client import HlsClient
from .native_viewer import NativeViewer
from .record import Recorder, read_events
from .replay_client import ReplayClient
from .stream_context import StreamContext
from .webrtc_peer import handle_task_exception
from .whep_viewer import WhepViewer

# The bitrates of each group of streams.
BITRATES_KBPS = (150, 300, 200, 600, 100, 2500)
MAX_RECORDED_BITRATE_KBPS = 1000
VIEWER_PROTOCOLS = ("native", "native", "native", "native", "flv", "rtmp", "library")
DIRECTED_VIEWER_PROTOCOLS = (*VIEWER_PROTOCOLS, "library", "native_live_only")
UDP_VIEWER_PROTOCOLS = ("native", "native", "flv", "library", "library", "whep")
UDP_PUBLISHER_PROTOCOLS = (("library", "whip", "native"), ("whip", "library"))
WATCH_DURATION_RANGE_S = (15.0, 120.0)
BROWSER_DURATION_RANGE_S = (5.0, 60.0)
CLOSING_RATIO = 0.5
REJOIN_DELAY_S = 0.3
LAG_POLL_INTERVAL_S = 0.01
MIN_RECORDED_LAG_S = 0.01
REGION_SAMPLE_RATIO = 0.1
RECORD_SUFFIX, FINAL_REPLAY_SUFFIX = ".record", ".replay"


def create_stream(
    deployment: Deployment, directory: Path, number: int, suffix: str
) -> StreamContext:
    generator = random.Random(number)
    region = generator.choice(deployment.nodes).region
    if deployment.spare_nodes and number % 3 == 0:  # The name moves when its region is added.
        region = generator.choice(ADDED_REGIONS)
    name = f"{region}.audit-{number}"
    bitrate_kbps = BITRATES_KBPS[number % len(BITRATES_KBPS)]
    directory.mkdir(parents=True, exist_ok=True)
    is_recorded = bitrate_kbps <= MAX_RECORDED_BITRATE_KBPS
    # A keyframe of an unrecorded stream does not fit a PES packet.
    uses_protocol = {
        "library": number % 5 == 1, "srt": number % 5 == 3 and is_recorded, "rtmp": number % 3 == 1,
    }
    protocols = [protocol for protocol, is_used in uses_protocol.items() if is_used]
    return StreamContext(
        name, deployment, Recorder(directory / (name + suffix)), generator, bitrate_kbps,
        is_recorded, publisher_protocols=(*2 * protocols, "native"), has_audio=number % 7 < 5,
        deletion_period_ratio=0.15 if number % 5 == 1 else 1,
    )


async def run_viewer(stream: StreamContext, protocol: str) -> None:
    viewer_id = stream.allocate_id()
    stream.recorder.write_event("viewer_start", viewer=viewer_id, protocol=protocol)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(stream.generator.uniform(*WATCH_DURATION_RANGE_S)):
            if protocol in NATIVE_VIEWER_PROTOCOLS:
                await NativeViewer(stream, viewer_id, protocol == "native").watch_stream()
            elif protocol == "whep":
                await WhepViewer(stream, viewer_id).watch_stream()
            else:
                await watch_tags(stream, viewer_id, protocol)
    stream.recorder.write_event("viewer_end", viewer=viewer_id)


async def run_viewers(stream: StreamContext, protocol: str) -> None:
    """Run one viewer after another."""
    while True:
        await asyncio.sleep(REJOIN_DELAY_S)
        await run_viewer(stream, protocol)


async def record_lag(streams: list[StreamContext]) -> None:
    """Record when this process ran late, since that delays its timestamps."""
    while True:
        expected_time = time.monotonic() + LAG_POLL_INTERVAL_S
        await asyncio.sleep(LAG_POLL_INTERVAL_S)
        if time.monotonic() - expected_time > MIN_RECORDED_LAG_S:
            for stream in streams:
                stream.recorder.write_event("lag", start_time=expected_time)


async def run_workload(
    deployment: Deployment, directory: Path, stream_numbers: list[int], duration_s: float,
    fault_times: Sequence[float] = (), uses_udp: bool = False, uses_browsers: bool = False,
) -> None:
    """The records are complete after `duration_s`, and also after a cancellation.

    `fault_times` selects the directed workload, whose publishers switch at those times.
    `uses_udp` replaces most clients by the library on QUIC, WHIP and WHEP.
    `uses_browsers` adds a Chromium to each stream.
    """
    asyncio.get_running_loop().set_exception_handler(handle_task_exception)
    streams = [create_stream(deployment, directory, n, RECORD_SUFFIX) for n in stream_numbers]
    viewer_protocols = DIRECTED_VIEWER_PROTOCOLS if fault_times else VIEWER_PROTOCOLS
    for stream in streams:
        stream.closing_ratio = CLOSING_RATIO if fault_times or uses_udp else 0
    if uses_udp:
        viewer_protocols = UDP_VIEWER_PROTOCOLS
        for number, stream in zip(stream_numbers, streams):
            stream.quic_probability = 1
            stream.publisher_protocols = UDP_PUBLISHER_PROTOCOLS[number % 2]
    with contextlib.suppress(TimeoutError, asyncio.CancelledError):
        async with asyncio.timeout(duration_s), asyncio.TaskGroup() as tasks:
            tasks.create_task(record_lag(streams))
            tasks.create_task(poll_edge_lists(streams[0]))
            for stream in streams:
                stream.recorder.write_event("start", unix_time=time.time())
                tasks.create_task(Broadcaster(stream, tasks, fault_times).run_sessions())
                tasks.create_task(EventClient(stream, "live").poll_events())
                for protocol in viewer_protocols:
                    tasks.create_task(run_viewers(stream, protocol))
                if uses_browsers:
                    tasks.create_task(BrowserViewer(stream, BROWSER_DURATION_RANGE_S).run_viewers())
                if stream.is_recorded:
                    tasks.create_task(ReplayClient(stream, is_final=False).sample_segments())
                    tasks.create_task(poll_durable_segments(stream))
                    tasks.create_task(HlsClient(stream, is_final=False).follow_playlists())
    for stream in streams:
        stream.recorder.end_record()


async def read_final_events(stream: StreamContext, directory: Path) -> None:
    pages = list(read_events(directory / (stream.name + RECORD_SUFFIX), "event_page"))
    await EventClient(stream, "final").read_to_end()
    await EventClient(stream, "live", pages[-1]["cursor"] if pages else "").read_to_end()


async def run_final_replay(
    deployment: Deployment, directory: Path, stream_numbers: list[int], failed_name: str
) -> None:
    """Fetch the streams' segments through the edges outside the site or region `failed_name`.

    A listing may fail while a region is down, so that replay samples the acknowledged keys.
    """
    nodes = [node for node in deployment.nodes if failed_name not in (node.site, node.region)]
    is_region = any(node.region == failed_name for node in deployment.nodes)
    streams = [create_stream(deployment, directory, n, FINAL_REPLAY_SUFFIX) for n in stream_numbers]
    async with asyncio.TaskGroup() as tasks:
        for stream in streams:
            stream.deployment = dataclasses.replace(deployment, nodes=nodes)
            client = ReplayClient(stream, is_final=True)
            if is_region:
                events = read_events(directory / (stream.name + RECORD_SUFFIX), "acknowledgement")
                keys = list({get_key(event["key"]) for event in events})
                keys = random.Random(failed_name).sample(keys, int(len(keys) * REGION_SAMPLE_RATIO))
                tasks.create_task(client.fetch_segments(iter(keys)))
            else:
                tasks.create_task(client.fetch_all_segments())
                tasks.create_task(read_final_events(stream, directory))
                if stream.is_recorded:
                    tasks.create_task(HlsClient(stream, is_final=True).fetch_ended_playlist())
    for stream in streams:
        stream.recorder.end_record()
