"""Synthetic H.264 frames that identify themselves, and their native encoding."""

import random
import struct
import zlib
from typing import NamedTuple

from .encoding import Reader, encode_varint, encode_zigzag, prefix_length

FRAME_RATE = 25
FRAME_INTERVAL_US = 1_000_000 // FRAME_RATE
KEYFRAME_FLAG, CONFIGURATION_FLAG = 2, 4
H264_CODEC, NO_CODEC = 2, 0
# A baseline-profile SPS and PPS in an AVCDecoderConfigurationRecord.
AVC_RECORD = bytes.fromhex("0142c00affe1000b6742c00ad90a37e4c0440001000468cb8cb2")
IDR_SLICE, NON_IDR_SLICE = 0x65, 0x41
# The NAL unit's length and type, the session and the frame's index in the session.
PAYLOAD_HEADER = struct.Struct(">IBII")
MAX_FILLER_BYTES = 1 << 19
FILLER = random.Random(0).randbytes(2 * MAX_FILLER_BYTES)


class FrameIdentity(NamedTuple):
    session: int
    frame_index: int
    is_intact: bool


def create_payload(stream: str, session: int, index: int, is_keyframe: bool, size: int) -> bytes:
    """Return one length-prefixed NAL unit whose `size` bytes depend on every parameter."""
    header = PAYLOAD_HEADER.pack(
        size - 4, IDR_SLICE if is_keyframe else NON_IDR_SLICE, session, index
    )
    offset = zlib.crc32(stream.encode() + header) % MAX_FILLER_BYTES
    return header + FILLER[offset:offset + size - len(header)]


def identify_payload(stream: str, payload: bytes, is_keyframe: bool) -> FrameIdentity:
    if len(payload) < PAYLOAD_HEADER.size:
        return FrameIdentity(-1, -1, False)
    _, _, session, index = PAYLOAD_HEADER.unpack_from(payload)
    expected = create_payload(stream, session, index, is_keyframe, len(payload))
    return FrameIdentity(session, index, payload == expected)


def encode_media(index: int, is_keyframe: bool, payload: bytes) -> bytes:
    times = encode_varint(encode_zigzag(index * FRAME_INTERVAL_US)) + encode_varint(0)
    if not is_keyframe:
        return b"\0" + times + payload
    configuration = bytes([H264_CODEC]) + prefix_length(AVC_RECORD) + bytes([NO_CODEC, 0])
    return bytes([KEYFRAME_FLAG | CONFIGURATION_FLAG]) + times + configuration + payload


def identify_media(stream: str, reader: Reader) -> FrameIdentity:
    """Consume the rest of `reader`, which holds the native protocol's Media structure."""
    flags = reader.read_integer(1)
    reader.read_varint()  # Decode time.
    reader.read_varint()  # Composition offset.
    if flags & CONFIGURATION_FLAG:
        for _track in ("video", "audio"):
            reader.read_integer(1)
            reader.read_length_prefixed()
    return identify_payload(stream, reader.content[reader.offset:], bool(flags & KEYFRAME_FLAG))
