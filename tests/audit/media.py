"""Synthetic H.264 and AAC frames that identify themselves, and their native encoding."""

import enum
import random
import struct
import zlib
from typing import NamedTuple

from .encoding import Reader, encode_varint, encode_zigzag, prefix_length

FRAME_RATE = 25
FRAME_INTERVAL_US = 1_000_000 // FRAME_RATE
AUDIO_FLAG, KEYFRAME_FLAG, CONFIGURATION_FLAG = 1, 2, 4
NO_CODEC, H264_CODEC, AAC_CODEC = 0, 2, 5
# Baseline profile.
SEQUENCE_PARAMETER_SET = bytes.fromhex("6742c00ad90a37e4c044")
PICTURE_PARAMETER_SET = bytes.fromhex("68cb8cb2")
# An AVCDecoderConfigurationRecord.
AVC_RECORD = bytes.fromhex(
    f"0142c00affe1000a{SEQUENCE_PARAMETER_SET.hex()}010004{PICTURE_PARAMETER_SET.hex()}"
)
# A keyframe from MPEG-TS keeps the parameter sets that were sent with it.
IN_BAND_PARAMETER_SETS = b"".join(
    len(unit).to_bytes(4, "big") + unit for unit in (SEQUENCE_PARAMETER_SET, PICTURE_PARAMETER_SET)
)
# An AudioSpecificConfig: AAC-LC, 44.1 kHz, stereo.
AAC_RECORD = bytes.fromhex("1210")
# The NAL unit's length and type, the session and the frame's index in the session.
# The last two are hexadecimal text, and FILLER has no zero byte, so no start code can occur.
PAYLOAD_HEADER = struct.Struct(">IB8s8s")
MAX_FILLER_BYTES = 1 << 19
FILLER = random.Random(0).randbytes(2 * MAX_FILLER_BYTES).replace(b"\0", b"\1")


class FrameType(enum.IntEnum):
    """The value is the type byte of the payload, which for video is a NAL unit header."""

    KEYFRAME = 0x65
    DELTA = 0x41
    AUDIO = 0x21


class Frame(NamedTuple):
    # Counts the session's video and audio frames together.
    frame_index: int
    type: FrameType
    decode_time_us: int
    payload: bytes


class FrameIdentity(NamedTuple):
    session: int
    frame_index: int
    is_intact: bool


def create_payload(
    stream: str, session: int, index: int, frame_type: FrameType, size: int
) -> bytes:
    """Return one length-prefixed NAL unit whose `size` bytes depend on every parameter."""
    header = PAYLOAD_HEADER.pack(size - 4, frame_type, b"%08x" % session, b"%08x" % index)
    offset = zlib.crc32(stream.encode() + header) % MAX_FILLER_BYTES
    return header + FILLER[offset:offset + size - len(header)]


def identify_payload(stream: str, payload: bytes, frame_type: FrameType) -> FrameIdentity:
    if frame_type == FrameType.KEYFRAME:
        payload = payload.removeprefix(IN_BAND_PARAMETER_SETS)
    try:
        session, index = (int(text, 16) for text in PAYLOAD_HEADER.unpack_from(payload)[2:])
    except (struct.error, ValueError):
        return FrameIdentity(-1, -1, False)
    expected = create_payload(stream, session, index, frame_type, len(payload))
    return FrameIdentity(session, index, payload == expected)


def encode_media(frame: Frame, has_audio: bool) -> bytes:
    times = encode_varint(encode_zigzag(frame.decode_time_us)) + encode_varint(0)
    if frame.type != FrameType.KEYFRAME:
        return bytes([AUDIO_FLAG if frame.type == FrameType.AUDIO else 0]) + times + frame.payload
    audio_codec, audio_record = (AAC_CODEC, AAC_RECORD) if has_audio else (NO_CODEC, b"")
    configuration = bytes([H264_CODEC]) + prefix_length(AVC_RECORD)
    configuration += bytes([audio_codec]) + prefix_length(audio_record)
    return bytes([KEYFRAME_FLAG | CONFIGURATION_FLAG]) + times + configuration + frame.payload


def identify_media(stream: str, reader: Reader) -> FrameIdentity:
    """Consume the rest of `reader`, which holds the native protocol's Media structure."""
    flags = reader.read_integer(1)
    reader.read_varint()  # Decode time.
    reader.read_varint()  # Composition offset.
    if flags & CONFIGURATION_FLAG:
        for _track in ("video", "audio"):
            reader.read_integer(1)
            reader.read_length_prefixed()
    video_type = FrameType.KEYFRAME if flags & KEYFRAME_FLAG else FrameType.DELTA
    frame_type = FrameType.AUDIO if flags & AUDIO_FLAG else video_type
    return identify_payload(stream, reader.content[reader.offset:], frame_type)
