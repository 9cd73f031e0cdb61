"""One connection of each protocol. It writes an event of SUCCESS_EVENTS once it is served."""

import asyncio
import functools
import signal
import subprocess
from collections.abc import Awaitable, Callable
from pathlib import Path

from .. import native_connection as native
from ..admin_client import send_admin_request
from ..child_process import run_child_process
from ..deployment import RTMP_PORT, TLS_PORTS
from ..encoding import encode_field
from ..flv_viewers import watch_tags
from ..native_publisher import Broadcast, NativeSession
from ..native_viewer import NativeViewer
from ..replay_client import ReplayClient
from ..rtmp_publisher import RtmpSession
from ..stream_context import EdgeSelector, StreamContext
from .webrtc_clients import publish_whip, watch_whep

SUCCESS_EVENTS = {"send", "frame", "fetch", "media", "response"}
CLIP_DURATION_S = 20
BROADCAST_DURATION_RANGE_S = (0.1, 4.0)

# By name: the relative frequency and the client.
Clients = dict[str, tuple[float, Callable[[StreamContext], Awaitable[None]]]]


class EndingSession(NativeSession):
    """Ends the broadcast, whereas the other publishers only disconnect."""

    async def send_frames(self, connection: native.NativeConnection) -> None:
        duration_s = self.stream.generator.uniform(*BROADCAST_DURATION_RANGE_S)
        try:
            async with asyncio.timeout(duration_s):
                await super().send_frames(connection)
        except TimeoutError:
            connection.send_message(native.CONTROL, encode_field(native.CLOSE, encode_field(1, 1)))


def encode_clip(path: Path) -> None:
    command = (
        "ffmpeg -nostdin -v error -f lavfi -i testsrc2=size=160x90:rate=25 -f lavfi -i sine"
        f" -t {CLIP_DURATION_S} -pix_fmt yuv420p -c:v libx264 -profile:v baseline -g 25"
        " -c:a libopus -ac 2 -ar 48000 -f mpegts"
    )
    subprocess.run([*command.split(), path], check=True)


async def publish_srt(stream: StreamContext, clip: Path) -> None:
    """SIGTERM makes ffmpeg close the connection; after SIGKILL the relay must time it out."""
    token = stream.deployment.create_publish_token(stream.name).decode()
    command = [
        *"ffmpeg -nostdin -progress - -probesize 20000 -re -i".split(), clip,
        *"-c copy -f mpegts -srt_streamid".split(), f"live/{stream.name}?token={token}",
        f"srt://{EdgeSelector(stream).choose_edge().get_address(RTMP_PORT)}",
    ]
    stop_signal = stream.generator.choice((signal.SIGTERM, signal.SIGKILL))
    async with run_child_process(command, stop_signal) as progress:
        await progress.readuntil(b"progress=continue")
        stream.recorder.write_event("media")
        await progress.read()


async def replay_hls(stream: StreamContext) -> None:
    edge, carrier = EdgeSelector(stream).choose_edge(), stream.choose_carrier("http")
    token = stream.deployment.create_token(stream.name, "replay").decode()
    path = f"/replay/{stream.name}/index.m3u8?token={token}"
    header, playlist = await carrier.send_request(edge, "GET", path)
    # The playlist of a running broadcast redirects to a URL with a grant.
    if location := header.partition("\r\nLocation: ")[2].partition("\r\n")[0]:
        _, playlist = await carrier.send_request(edge, "GET", f"/replay/{stream.name}/{location}")
    for line in playlist.decode().split():
        if not line.startswith("#"):
            await carrier.send_request(edge, "GET", f"/replay/{stream.name}/{line}")
            stream.recorder.write_event("media")


async def query_admin_api(stream: StreamContext) -> None:
    paths = [f"/v1/streams/{stream.name}{suffix}" for suffix in ("", "/trace", "/segments")]
    path = stream.generator.choice([*paths, "/metrics", "/v1/network", "/v1/stream-statistics"])
    await send_admin_request(stream, path)
    stream.recorder.write_event("response")


async def abandon_handshake(stream: StreamContext) -> None:
    edge, carrier = EdgeSelector(stream).choose_edge(), stream.choose_carrier("any")
    async with carrier.open_connection(edge, stream.generator.choice([*TLS_PORTS])) as (reader, _):
        stream.recorder.write_event("response")
        await reader.read()


async def publish_native(stream: StreamContext, session_type: type[NativeSession]) -> None:
    await session_type(stream, EdgeSelector(stream).choose_edge(), Broadcast()).run_session("start")


async def publish_rtmp(stream: StreamContext) -> None:
    await RtmpSession(stream, EdgeSelector(stream).choose_edge()).run_session("start")


def list_publishers(clip: Path) -> Clients:
    return {
        "native_publisher": (5, functools.partial(publish_native, session_type=NativeSession)),
        "ending_publisher": (5, functools.partial(publish_native, session_type=EndingSession)),
        "rtmp_publisher": (8, publish_rtmp),
        "srt_publisher": (1, functools.partial(publish_srt, clip=clip)),
        "whip_publisher": (1, functools.partial(publish_whip, clip=clip)),
    }


VIEWERS: Clients = {
    "native_viewer": (12, lambda stream: NativeViewer(stream, 0, True).watch_stream()),
    "flv_viewer": (6, lambda stream: watch_tags(stream, 0, "flv")),
    "rtmp_viewer": (6, lambda stream: watch_tags(stream, 0, "rtmp")),
    "library_viewer": (0.5, lambda stream: watch_tags(stream, 0, "library")),
    "whep_viewer": (1, watch_whep),
    "native_replay": (2, lambda stream: ReplayClient(stream, False).fetch_all_segments()),
    "hls_replay": (2, replay_hls),
    "admin_request": (2, query_admin_api),
    "abandoned_handshake": (2, abandon_handshake),
}
