"""The viewers that receive FLV tags. They present every frame that they get."""

import asyncio
import contextlib
import urllib.parse
from collections.abc import Callable

from .carrier import Carrier, RedirectError
from .child_process import run_child_process
from .deployment import HTTP_PORT, Node
from .flv import AUDIO, SCRIPT, VIDEO, Tags, read_tags
from .library_command import build_library_command
from .media import FrameType, identify_payload
from .rtmp_connection import connect_rtmp, encode_amf_string
from .stream_context import EdgeSelector, StreamContext

# A player without failover ends when its edge is silent for this long.
READ_TIMEOUT_S = 6.0
VIDEO_HEADER_BYTES, AUDIO_HEADER_BYTES = 5, 2
KEYFRAME_TYPE, MEDIA_PACKET = 1, 1


async def receive_http_tags(
    stream: StreamContext, edge: Node, carrier: Carrier, query: str = ""
) -> Tags:
    target = f"/live/{stream.name}.flv{query}"
    async with carrier.open_response(edge, "GET", target) as (_, reader):
        async for tag in read_tags(reader):
            yield tag


async def receive_rtmp_tags(stream: StreamContext, edge: Node, carrier: Carrier) -> Tags:
    async with connect_rtmp(edge, carrier) as connection:
        connection.send_command("play", encode_amf_string(stream.name))
        while True:
            yield await connection.read_message()


async def receive_library_tags(stream: StreamContext, edge: Node, carrier: Carrier) -> Tags:
    command = [*build_library_command("watch", stream, edge, carrier), "--follow", "-o", "-"]
    async with run_child_process(command) as output:
        async for tag in read_tags(output):
            yield tag


TAG_SOURCES: dict[str, Callable[[StreamContext, Node, Carrier], Tags]] = {
    "flv": receive_http_tags, "rtmp": receive_rtmp_tags, "library": receive_library_tags,
}


async def watch_tags(stream: StreamContext, viewer_id: int, protocol: str) -> None:
    first_edge, carrier = EdgeSelector(stream).choose_edge(), stream.choose_carrier(protocol)

    async def record_tags(edge: Node, tags: Tags) -> None:
        stream.recorder.write_event(
            "viewer_connect", viewer=viewer_id, edge=edge.name, carrier=carrier.get_name()
        )
        async with contextlib.aclosing(tags):
            while True:
                async with asyncio.timeout(None if protocol == "library" else READ_TIMEOUT_S):
                    record_tag(stream, viewer_id, *await anext(tags))

    try:
        try:
            await record_tags(first_edge, TAG_SOURCES[protocol](stream, first_edge, carrier))
        except RedirectError as redirect:
            url = urllib.parse.urlsplit(str(redirect))
            (edge,) = (
                node for node in stream.deployment.nodes
                if (node.host, node.base_port + HTTP_PORT) == (url.hostname, url.port)
            )
            await record_tags(edge, receive_http_tags(stream, edge, carrier, f"?{url.query}"))
    except (OSError, EOFError) as error:
        reason = str(error) or type(error).__name__
        stream.recorder.write_event("viewer_disconnect", viewer=viewer_id, reason=reason)


def record_tag(
    stream: StreamContext, viewer_id: int, tag_type: int, timestamp_ms: int, body: bytes
) -> None:
    if tag_type == SCRIPT and b"onGap" in body:
        stream.recorder.write_event("gap" if b"first" in body else "unknown_gap", viewer=viewer_id)
    elif tag_type in (VIDEO, AUDIO) and body[1] == MEDIA_PACKET:
        frame_type, payload = FrameType.AUDIO, body[AUDIO_HEADER_BYTES:]
        if tag_type == VIDEO:
            frame_type = FrameType.KEYFRAME if body[0] >> 4 == KEYFRAME_TYPE else FrameType.DELTA
            payload = body[VIDEO_HEADER_BYTES:]
        session, index, is_intact = identify_payload(stream.name, payload, frame_type)
        stream.recorder.write_event(
            "frame", viewer=viewer_id, session=session, index=index, is_intact=is_intact,
            is_presented=True, timestamp_ms=timestamp_ms,
        )
