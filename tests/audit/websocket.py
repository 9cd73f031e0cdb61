"""The client side of WebSocket (RFC 6455), as a carrier of a byte stream."""

import asyncio
import struct

UPGRADE_REQUEST = (
    b"GET /v1/native HTTP/1.1\r\nHost: audit\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
)
FINAL_BINARY_FRAME, MASK_FLAG, CONTROL_OPCODE_FLAG = 0x82, 0x80, 0x08
# The size of the extended payload length, by the value of the first length field.
EXTENDED_LENGTH_BYTES = {126: 2, 127: 8}
# A masking key of four equal bytes can be applied with bytes.translate.
MASK_BYTE = 0x5A
MASK_TABLE = bytes(value ^ MASK_BYTE for value in range(256))


def encode_websocket_frame(content: bytes) -> bytes:
    size = len(content)
    if size < 126:
        header = struct.pack(">BB", FINAL_BINARY_FRAME, MASK_FLAG | size)
    elif size < 1 << 16:
        header = struct.pack(">BBH", FINAL_BINARY_FRAME, MASK_FLAG | 126, size)
    else:
        header = struct.pack(">BBQ", FINAL_BINARY_FRAME, MASK_FLAG | 127, size)
    return header + bytes([MASK_BYTE] * 4) + content.translate(MASK_TABLE)


class WebSocketDecoder:
    def __init__(self) -> None:
        self.buffer = bytearray()
        self.response_event = asyncio.Event()

    def decode_input(self, data: bytes) -> bytes:
        """Skip the HTTP response header, and return the payloads of the complete data frames."""
        self.buffer += data
        if not self.response_event.is_set():
            if b"\r\n\r\n" not in self.buffer:
                return b""
            self.buffer = self.buffer.partition(b"\r\n\r\n")[2]
            self.response_event.set()
        payloads = []
        while len(self.buffer) >= 2:
            start = 2 + EXTENDED_LENGTH_BYTES.get(self.buffer[1], 0)
            end = start + int.from_bytes(self.buffer[2:start] or self.buffer[1:2], "big")
            if len(self.buffer) < end:
                break
            if not self.buffer[0] & CONTROL_OPCODE_FLAG:
                payloads.append(self.buffer[start:end])
            del self.buffer[:end]
        return b"".join(payloads)
