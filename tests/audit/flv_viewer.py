"""An HTTP-FLV player. It presents every frame that it gets, and ends when its edge fails."""

import asyncio

from .deployment import HTTP_PORT
from .media import identify_payload
from .stream_context import EdgeSelector, StreamContext

READ_TIMEOUT_S = 6.0
FILE_HEADER_BYTES, TAG_HEADER_BYTES, TAG_TRAILER_BYTES = 13, 11, 4
VIDEO_TAG, SCRIPT_TAG = 9, 18
VIDEO_HEADER_BYTES = 5
KEYFRAME_TYPE, NAL_UNIT_PACKET = 1, 1


async def watch_flv_stream(stream: StreamContext, viewer_id: int) -> None:
    edge = EdgeSelector(stream).choose_edge()
    stream.recorder.write_event("viewer_connect", viewer=viewer_id, edge=edge.name)
    writer = None
    try:
        async with asyncio.timeout(READ_TIMEOUT_S) as timeout:
            reader, writer = await asyncio.open_connection(edge.host, edge.base_port + HTTP_PORT)
            # An HTTP/1.0 response has no chunked coding.
            writer.write(f"GET /live/{stream.name}.flv HTTP/1.0\r\n\r\n".encode())
            status = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
            if status != "200":
                raise ConnectionError(f"HTTP status {status}")
            await reader.readexactly(FILE_HEADER_BYTES)
            while True:
                header = await reader.readexactly(TAG_HEADER_BYTES)
                size = int.from_bytes(header[1:4], "big")
                body = await reader.readexactly(size + TAG_TRAILER_BYTES)
                record_tag(stream, viewer_id, header, body[:size])
                timeout.reschedule(asyncio.get_running_loop().time() + READ_TIMEOUT_S)
    except (OSError, EOFError) as error:
        reason = str(error) or type(error).__name__
        stream.recorder.write_event("viewer_disconnect", viewer=viewer_id, reason=reason)
    finally:
        if writer:
            writer.transport.abort()


def record_tag(stream: StreamContext, viewer_id: int, header: bytes, body: bytes) -> None:
    if header[0] == SCRIPT_TAG and b"onGap" in body:
        stream.recorder.write_event("gap", viewer=viewer_id)
    elif header[0] == VIDEO_TAG and body[1] == NAL_UNIT_PACKET:
        is_keyframe = body[0] >> 4 == KEYFRAME_TYPE
        session, index, is_intact = identify_payload(
            stream.name, body[VIDEO_HEADER_BYTES:], is_keyframe
        )
        stream.recorder.write_event(
            "frame", viewer=viewer_id, session=session, index=index, is_intact=is_intact,
            is_presented=True, timestamp_ms=int.from_bytes(header[7:8] + header[4:7], "big"),
        )
