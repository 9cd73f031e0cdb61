"""An MPEG-TS multiplexer (ISO/IEC 13818-1) of one H.264 and one AAC stream."""

import collections
import struct

from .media import PICTURE_PARAMETER_SET, SEQUENCE_PARAMETER_SET, Frame, FrameType

PACKET_BYTES, PAYLOAD_BYTES = 188, 184
SYNC_BYTE, UNIT_START_FLAG, PAYLOAD_FLAG, ADAPTATION_FIELD_FLAG = 0x47, 0x4000, 0x10, 0x20
PAT_PID, PMT_PID, VIDEO_PID, AUDIO_PID = 0, 0x1000, 0x100, 0x101
PAT_TABLE_ID, PMT_TABLE_ID, PROGRAM_NUMBER, CURRENT_VERSION_0 = 0, 2, 1, 0xC1
H264_STREAM_TYPE, AAC_STREAM_TYPE = 0x1B, 0x0F
VIDEO_STREAM_ID, AUDIO_STREAM_ID = 0xE0, 0xC0
SECTION_LENGTH_PREFIX, PID_PREFIX, NO_DESCRIPTORS = 0xB000, 0xE000, 0xF000
CRC32_POLYNOMIAL = 0x104C11DB7
START_CODE = b"\0\0\0\x01"
# The flags and the length of a PES header that has only a presentation time.
PES_FLAGS = b"\x80\x80\x05"
# AAC-LC, 44.1 kHz, stereo, with a frame length of 0.
ADTS_HEADER, ADTS_HEADER_BYTES, ADTS_LENGTH_SHIFT = 0xFFF15080001FFC, 7, 13


def encode_table(table_id: int, body: bytes) -> bytes:
    """Return a pointer field and one section."""
    body = struct.pack(">HBH", PROGRAM_NUMBER, CURRENT_VERSION_0, 0) + body
    section = struct.pack(">BH", table_id, SECTION_LENGTH_PREFIX | len(body) + 4) + body
    crc = 0xFFFFFFFF
    for byte in section:
        crc ^= byte << 24
        for _ in range(8):
            crc = crc << 1 ^ (CRC32_POLYNOMIAL if crc >> 31 else 0)
    return b"\0" + section + crc.to_bytes(4, "big")


def encode_pes_packet(stream_id: int, time_us: int, content: bytes) -> bytes:
    ticks = time_us * 90_000 // 1_000_000
    marked_parts = 0x21 | ticks >> 29, ticks >> 14 & 0xFFFF | 1, ticks << 1 & 0xFFFF | 1
    body = PES_FLAGS + struct.pack(">BHH", *marked_parts) + content
    return START_CODE[1:] + struct.pack(">BH", stream_id, len(body)) + body


class Multiplexer:
    def __init__(self, has_audio: bool) -> None:
        self.stream_types = {VIDEO_PID: H264_STREAM_TYPE}
        if has_audio:
            self.stream_types[AUDIO_PID] = AAC_STREAM_TYPE
        self.packet_counts: collections.Counter[int] = collections.Counter()

    def encode_frame(self, frame: Frame) -> bytes:
        """`frame` must fit a PES packet with a 16-bit length."""
        if frame.type == FrameType.AUDIO:
            header = ADTS_HEADER | ADTS_HEADER_BYTES + len(frame.payload) << ADTS_LENGTH_SHIFT
            content = header.to_bytes(ADTS_HEADER_BYTES, "big") + frame.payload
            unit = encode_pes_packet(AUDIO_STREAM_ID, frame.decode_time_us, content)
            return self.encode_packets(AUDIO_PID, unit)
        tables, nal_units = b"", [frame.payload[len(START_CODE):]]
        if frame.type == FrameType.KEYFRAME:
            tables = self.encode_tables()
            nal_units[:0] = SEQUENCE_PARAMETER_SET, PICTURE_PARAMETER_SET
        content = START_CODE + START_CODE.join(nal_units)
        unit = encode_pes_packet(VIDEO_STREAM_ID, frame.decode_time_us, content)
        return tables + self.encode_packets(VIDEO_PID, unit)

    def encode_tables(self) -> bytes:
        association = struct.pack(">HH", PROGRAM_NUMBER, PID_PREFIX | PMT_PID)
        program = struct.pack(">HH", PID_PREFIX | VIDEO_PID, NO_DESCRIPTORS)
        for pid, stream_type in self.stream_types.items():
            program += struct.pack(">BHH", stream_type, PID_PREFIX | pid, NO_DESCRIPTORS)
        packets = self.encode_packets(PAT_PID, encode_table(PAT_TABLE_ID, association))
        return packets + self.encode_packets(PMT_PID, encode_table(PMT_TABLE_ID, program))

    def encode_packets(self, pid: int, unit: bytes) -> bytes:
        packets = []
        for offset in range(0, len(unit), PAYLOAD_BYTES):
            payload = unit[offset:offset + PAYLOAD_BYTES]
            flags = PAYLOAD_FLAG | self.packet_counts[pid] % 16
            self.packet_counts[pid] += 1
            if padding_bytes := PAYLOAD_BYTES - len(payload):
                flags |= ADAPTATION_FIELD_FLAG
                field = bytes([padding_bytes - 1, 0]).ljust(padding_bytes, b"\xff")
                payload = field[:padding_bytes] + payload
            start_flag = 0 if offset else UNIT_START_FLAG
            packets.append(struct.pack(">BHB", SYNC_BYTE, start_flag | pid, flags) + payload)
        return b"".join(packets)
