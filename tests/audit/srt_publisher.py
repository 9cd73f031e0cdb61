"""An SRT caller that publishes MPEG-TS through libsrt."""

import asyncio
import ctypes
import functools
import socket
import struct
import syslog

from .deployment import RTMP_PORT
from .media import FRAME_RATE
from .publisher_session import PublisherSession
from .transport_stream import PACKET_BYTES, Multiplexer

# From srt/srt.h.
SRTO_SNDSYN, SRTO_RCVSYN, SRTO_STREAMID, SRTO_PEERIDLETIMEO = 1, 2, 46, 55
SRTS_CONNECTING, SRTS_CONNECTED = 4, 5
PEER_IDLE_TIMEOUT_MS = 1500
MESSAGE_BYTES = 7 * PACKET_BYTES
POLL_INTERVAL_S = 0.02


@functools.cache
def load_libsrt() -> ctypes.CDLL:
    libsrt = ctypes.CDLL("libsrt-gnutls.so.1.5")
    libsrt.srt_startup()
    libsrt.srt_setloglevel(syslog.LOG_CRIT)
    return libsrt


class SrtSession(PublisherSession):
    protocol = "srt"
    # docs/guarantees.md requires this interval of an SRT encoder.
    keyframe_interval_frames = FRAME_RATE

    async def publish_frames(self) -> None:
        libsrt = load_libsrt()
        handle = libsrt.srt_create_socket()
        try:
            self.start_connection(handle)
            await wait_for_state_change(handle, SRTS_CONNECTING)
            if libsrt.srt_getsockstate(handle) != SRTS_CONNECTED:
                raise ConnectionError(f"refused: code {libsrt.srt_getrejectreason(handle)}")
            await self.send_frames(handle)
            await wait_for_state_change(handle, SRTS_CONNECTED)
        finally:
            # srt_close blocks while it waits for libsrt's threads.
            asyncio.get_running_loop().run_in_executor(None, libsrt.srt_close, handle)
        raise ConnectionError("disconnected")

    def start_connection(self, handle: int) -> None:
        token = self.stream.deployment.create_publish_token(self.stream.name)
        options = {
            SRTO_SNDSYN: struct.pack("i", False),
            SRTO_RCVSYN: struct.pack("i", False),
            SRTO_PEERIDLETIMEO: struct.pack("i", PEER_IDLE_TIMEOUT_MS),
            SRTO_STREAMID: f"live/{self.stream.name}?token=".encode() + token,
        }
        for option, value in options.items():
            if load_libsrt().srt_setsockflag(handle, option, value, len(value)) < 0:
                raise ValueError(f"libsrt refused the value {value!r} of option {option}")
        host = socket.inet_aton(socket.gethostbyname(self.edge.host))
        port = socket.htons(self.edge.base_port + RTMP_PORT)
        address = struct.pack("HH4s8x", socket.AF_INET, port, host)
        load_libsrt().srt_connect(handle, address, len(address))

    async def send_frames(self, handle: int) -> None:
        multiplexer = Multiplexer(self.stream.has_audio)
        async for frame in self.generate_frames():
            packets = multiplexer.encode_frame(frame)
            for offset in range(0, len(packets), MESSAGE_BYTES):
                message = packets[offset:offset + MESSAGE_BYTES]
                if load_libsrt().srt_send(handle, message, len(message)) < 0:
                    raise ConnectionError("disconnected")


async def wait_for_state_change(handle: int, state: int) -> None:
    while load_libsrt().srt_getsockstate(handle) == state:
        await asyncio.sleep(POLL_INTERVAL_S)
