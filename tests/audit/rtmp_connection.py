"""An RTMP client connection, after Adobe's RTMP and AMF0 specifications."""

import asyncio
import collections
import contextlib
import struct
from collections.abc import AsyncIterator
from dataclasses import dataclass

from .carrier import Carrier
from .deployment import RTMP_PORT, Node

HANDSHAKE_BYTES = 1536
# Message types. Those of media are the FLV tag types.
SET_CHUNK_SIZE, USER_CONTROL, COMMAND = 1, 4, 20
PING_REQUEST, PING_RESPONSE = b"\0\x06", b"\0\x07"
CHUNK_STREAM = 4
# Larger than every message that the audit sends, so each is one chunk.
CHUNK_SIZE = 1 << 20
MESSAGE_HEADER_BYTES = (11, 7, 3, 0)
AMF_NULL = b"\x05"


def encode_amf_name(text: str) -> bytes:
    return struct.pack(">H", len(text)) + text.encode()


def encode_amf_string(text: str) -> bytes:
    return b"\x02" + encode_amf_name(text)


@dataclass
class ChunkStream:
    timestamp_ms: int = 0
    timestamp_delta_ms: int = 0
    size: int = 0
    message_type: int = 0
    body: bytes = b""

    def apply_header(self, chunk_format: int, header: bytes) -> None:
        """Extended timestamps, which begin after 4.6 hours, are not supported."""
        if chunk_format < 2:
            self.size, self.message_type = int.from_bytes(header[3:6], "big"), header[6]
        if chunk_format < 3:
            self.timestamp_delta_ms = int.from_bytes(header[:3], "big")
        if not self.body:
            self.timestamp_ms = self.timestamp_delta_ms + (self.timestamp_ms if chunk_format else 0)


class RtmpConnection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader = reader
        self.writer = writer
        self.chunk_size = 128
        self.chunk_streams: dict[int, ChunkStream] = collections.defaultdict(ChunkStream)
        self.stream_id = self.transaction_id = 0

    def send_message(self, message_type: int, body: bytes, timestamp_ms: int = 0) -> None:
        header = timestamp_ms.to_bytes(3, "big") + len(body).to_bytes(3, "big")
        stream_id = 0 if message_type == USER_CONTROL else self.stream_id
        header += struct.pack("<BI", message_type, stream_id)
        if not self.writer.is_closing():
            self.writer.write(bytes([CHUNK_STREAM]) + header + body)

    def send_command(self, name: str, arguments: bytes, command_object: bytes = AMF_NULL) -> None:
        self.transaction_id += 1
        header = encode_amf_string(name) + struct.pack(">Bd", 0, self.transaction_id)
        self.send_message(COMMAND, header + command_object + arguments)

    async def read_message(self) -> tuple[int, int, bytes]:
        """Return the next message's type, timestamp in milliseconds and body."""
        while True:
            chunk_format, chunk_stream_id = divmod((await self.reader.readexactly(1))[0], 64)
            state = self.chunk_streams[chunk_stream_id]
            header = await self.reader.readexactly(MESSAGE_HEADER_BYTES[chunk_format])
            state.apply_header(chunk_format, header)
            remaining_size = state.size - len(state.body)
            state.body += await self.reader.readexactly(min(remaining_size, self.chunk_size))
            if len(state.body) < state.size:
                continue
            body, state.body = state.body, b""
            if state.message_type == SET_CHUNK_SIZE:
                self.chunk_size = int.from_bytes(body, "big")
            elif state.message_type == USER_CONTROL and body.startswith(PING_REQUEST):
                self.send_message(USER_CONTROL, PING_RESPONSE + body[2:])
            else:
                return state.message_type, state.timestamp_ms, body

    async def read_command(self, expected_text: bytes) -> bytes:
        """Return the next command that contains `expected_text`."""
        while True:
            message_type, _, body = await self.read_message()
            if message_type == COMMAND and expected_text in body:
                return body

    async def create_stream(self) -> None:
        self.writer.write(b"\x03" + bytes(HANDSHAKE_BYTES))
        reply = await self.reader.readexactly(1 + 2 * HANDSHAKE_BYTES)
        self.writer.write(reply[1:1 + HANDSHAKE_BYTES])
        self.send_message(SET_CHUNK_SIZE, CHUNK_SIZE.to_bytes(4, "big"))
        properties = b"\x03" + encode_amf_name("app") + encode_amf_string("live") + b"\0\0\x09"
        self.send_command("connect", b"", properties)
        await self.read_command(b"NetConnection.Connect.Success")
        self.send_command("createStream", b"")
        self.stream_id = int(struct.unpack(">d", (await self.read_command(b"_result"))[-8:])[0])


@contextlib.asynccontextmanager
async def connect_rtmp(edge: Node, carrier: Carrier) -> AsyncIterator[RtmpConnection]:
    """Yield a connection that is ready for `publish` or `play`."""
    async with carrier.open_connection(edge, RTMP_PORT) as (reader, writer):
        connection = RtmpConnection(reader, writer)
        await connection.create_stream()
        yield connection
