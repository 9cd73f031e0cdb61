"""The segment encoding of docs/internals/storage.md."""

import asyncio
import hashlib
import struct

from .encoding import Reader, prefix_length
from .media import AUDIO_FLAG, FRAME_INTERVAL_US, FrameIdentity, identify_media

# Generation, start nonce and index.
SegmentKey = tuple[int, int, int]
HEADER = struct.Struct(">4sB8sQQIIQ")
CHECKSUM_BYTES = 4
CRC32C_POLYNOMIAL = 0x82F63B78
CHECKSUM_BLOCK_BYTES = 8192


def compute_crc_table_entry(value: int) -> int:
    for _ in range(8):
        value = value >> 1 ^ (CRC32C_POLYNOMIAL if value & 1 else 0)
    return value


CRC_TABLE = [compute_crc_table_entry(value) for value in range(256)]


def encode_segment(stream: str, key: SegmentKey, frames: list[bytes]) -> bytes:
    """Return the segment of consecutive encoded `frames`, without its checksum."""
    stream_id = hashlib.sha256(stream.encode()).digest()[:8]
    video_frame_count = sum(not frame[0] & AUDIO_FLAG for frame in frames)
    duration_us = video_frame_count * FRAME_INTERVAL_US if video_frame_count > 1 else 0
    header = HEADER.pack(b"ZSEG", 1, stream_id, *key, len(frames), duration_us)
    return header + b"".join(map(prefix_length, frames))


async def append_checksum(content: bytes) -> bytes:
    """Yield to the event loop between blocks, because the CRC is slow in Python."""
    crc = 0xFFFFFFFF
    for offset in range(0, len(content), CHECKSUM_BLOCK_BYTES):
        for byte in content[offset:offset + CHECKSUM_BLOCK_BYTES]:
            crc = crc >> 8 ^ CRC_TABLE[(crc ^ byte) & 0xFF]
        await asyncio.sleep(0)
    return content + (crc ^ 0xFFFFFFFF).to_bytes(CHECKSUM_BYTES, "big")


def compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:32]


def identify_frames(stream: str, content: bytes) -> list[FrameIdentity]:
    """Identify the frames of a segment without its checksum."""
    reader = Reader(content, HEADER.size)
    frames = []
    while reader.has_remaining_bytes():
        frames.append(identify_media(stream, Reader(reader.read_length_prefixed())))
    return frames
