"""An RTMP publisher, after Adobe's RTMP, AMF0 and FLV specifications."""

import asyncio
import socket
import struct

from .deployment import RTMP_PORT
from .media import AVC_RECORD, FRAME_INTERVAL_US
from .publisher_session import PublisherSession

HANDSHAKE_BYTES = 1536
SET_CHUNK_SIZE, USER_CONTROL, VIDEO, COMMAND = 1, 4, 9, 20
PING_REQUEST, PING_RESPONSE = b"\0\x06", b"\0\x07"
CHUNK_STREAM = 4
# Larger than every message of the audit, so each is one chunk.
CHUNK_SIZE = 1 << 20
MESSAGE_HEADER_BYTES = (11, 7, 3, 0)
START_TIMEOUT_S = 3.0
UNACKNOWLEDGED_DATA_TIMEOUT_MS = 1500
TCP_USER_TIMEOUT = 18  # From linux/tcp.h.
AMF_NULL = b"\x05"


def encode_amf_name(text: str) -> bytes:
    return struct.pack(">H", len(text)) + text.encode()


def encode_amf_string(text: str) -> bytes:
    return b"\x02" + encode_amf_name(text)


def encode_message(message_type: int, stream_id: int, body: bytes, timestamp_ms: int = 0) -> bytes:
    header = bytes([CHUNK_STREAM]) + timestamp_ms.to_bytes(3, "big") + len(body).to_bytes(3, "big")
    return header + struct.pack("<BI", message_type, stream_id) + body


def encode_command(name: str, transaction: int, stream_id: int, arguments: bytes) -> bytes:
    body = encode_amf_string(name) + struct.pack(">Bd", 0, transaction) + arguments
    return encode_message(COMMAND, stream_id, body)


class CommandReader:
    """Reassembles the server's chunks. Its timestamps are small, so none is extended."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader = reader
        self.writer = writer
        self.chunk_size = 128
        self.headers: dict[int, tuple[int, int]] = {}
        self.bodies: dict[int, bytes] = {}

    async def read_command(self, expected_text: bytes) -> bytes:
        """Return the next command that contains `expected_text`."""
        while True:
            chunk_format, chunk_stream = divmod((await self.reader.readexactly(1))[0], 64)
            header = await self.reader.readexactly(MESSAGE_HEADER_BYTES[chunk_format])
            if chunk_format < 2:
                self.headers[chunk_stream] = int.from_bytes(header[3:6], "big"), header[6]
            size, message_type = self.headers[chunk_stream]
            body = self.bodies.pop(chunk_stream, b"")
            body += await self.reader.readexactly(min(size - len(body), self.chunk_size))
            if len(body) < size:
                self.bodies[chunk_stream] = body
            elif message_type == SET_CHUNK_SIZE:
                self.chunk_size = int.from_bytes(body, "big")
            elif message_type == USER_CONTROL and body.startswith(PING_REQUEST):
                self.writer.write(encode_message(USER_CONTROL, 0, PING_RESPONSE + body[2:]))
            elif message_type == COMMAND and expected_text in body:
                return body


class RtmpSession(PublisherSession):
    protocol = "rtmp"

    async def publish_frames(self) -> None:
        async with asyncio.timeout(START_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(
                self.edge.host, self.edge.base_port + RTMP_PORT
            )
        writer.get_extra_info("socket").setsockopt(
            socket.IPPROTO_TCP, TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MS
        )
        commands, sender = CommandReader(reader, writer), None
        try:
            async with asyncio.timeout(START_TIMEOUT_S):
                stream_id = await self.start_publishing(commands, writer)
            sender = asyncio.create_task(self.send_frames(writer, stream_id))
            await commands.read_command(b"NetStream.Publish.Superseded")
            raise ConnectionError("superseded")
        finally:
            if sender:
                sender.cancel()
            writer.transport.abort()

    async def start_publishing(self, commands: CommandReader, writer: asyncio.StreamWriter) -> int:
        """Return the message stream id."""
        writer.write(b"\x03" + bytes(HANDSHAKE_BYTES))
        reply = await commands.reader.readexactly(1 + 2 * HANDSHAKE_BYTES)
        writer.write(reply[1:1 + HANDSHAKE_BYTES])
        writer.write(encode_message(SET_CHUNK_SIZE, 0, CHUNK_SIZE.to_bytes(4, "big")))
        properties = b"\x03" + encode_amf_name("app") + encode_amf_string("live") + b"\0\0\x09"
        writer.write(encode_command("connect", 1, 0, properties))
        await commands.read_command(b"NetConnection.Connect.Success")
        writer.write(encode_command("createStream", 2, 0, AMF_NULL))
        stream_id = int(struct.unpack(">d", (await commands.read_command(b"_result"))[-8:])[0])
        token = self.stream.deployment.create_publish_token(self.stream.name).decode()
        key = encode_amf_string(f"{self.stream.name}?token={token}")
        arguments = AMF_NULL + key + encode_amf_string("live")
        writer.write(encode_command("publish", 3, stream_id, arguments))
        await commands.read_command(b"NetStream.Publish.Start")
        return stream_id

    async def send_frames(self, writer: asyncio.StreamWriter, stream_id: int) -> None:
        writer.write(encode_message(VIDEO, stream_id, b"\x17\0\0\0\0" + AVC_RECORD))
        async for index, is_keyframe, payload in self.generate_frames():
            body = (b"\x17" if is_keyframe else b"\x27") + b"\x01\0\0\0" + payload
            writer.write(encode_message(VIDEO, stream_id, body, index * FRAME_INTERVAL_US // 1000))
