"""FLV tags, which RTMP, HTTP-FLV and the command-line clients carry."""

import asyncio
from collections.abc import AsyncGenerator

from .media import AAC_RECORD, AVC_RECORD, Frame, FrameType

AUDIO, VIDEO, SCRIPT = 8, 9, 18
FILE_HEADER = b"FLV\x01\x05\0\0\0\x09\0\0\0\0"
TAG_HEADER_BYTES, TAG_TRAILER_BYTES = 11, 4
# The tag type and the media header.
TAG_FORMATS = {
    FrameType.KEYFRAME: (VIDEO, b"\x17\x01\0\0\0"),
    FrameType.DELTA: (VIDEO, b"\x27\x01\0\0\0"),
    FrameType.AUDIO: (AUDIO, b"\xaf\x01"),
}

# The type, the timestamp in milliseconds and the body.
Tag = tuple[int, int, bytes]
Tags = AsyncGenerator[Tag, None]


def create_configuration_tags(has_audio: bool) -> list[Tag]:
    video_tag = VIDEO, 0, b"\x17\0\0\0\0" + AVC_RECORD
    return [video_tag, (AUDIO, 0, b"\xaf\0" + AAC_RECORD)] if has_audio else [video_tag]


def create_media_tag(frame: Frame) -> Tag:
    tag_type, header = TAG_FORMATS[frame.type]
    return tag_type, frame.decode_time_us // 1000, header + frame.payload


def encode_tag(tag: Tag) -> bytes:
    tag_type, timestamp_ms, body = tag
    header = bytes([tag_type]) + len(body).to_bytes(3, "big") + timestamp_ms.to_bytes(3, "big")
    content = header.ljust(TAG_HEADER_BYTES, b"\0") + body
    return content + len(content).to_bytes(TAG_TRAILER_BYTES, "big")


async def read_tags(reader: asyncio.StreamReader) -> Tags:
    await reader.readexactly(len(FILE_HEADER))
    while True:
        header = await reader.readexactly(TAG_HEADER_BYTES)
        size = int.from_bytes(header[1:4], "big")
        body = await reader.readexactly(size + TAG_TRAILER_BYTES)
        yield header[0], int.from_bytes(header[7:8] + header[4:7], "big"), body[:size]
