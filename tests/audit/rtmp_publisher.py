"""An RTMP publisher of H.264 and AAC."""

import asyncio
import socket

from .media import AAC_RECORD, AVC_RECORD, FrameType
from .publisher_session import PublisherSession
from .rtmp_connection import AUDIO, VIDEO, RtmpConnection, connect_rtmp, encode_amf_string

START_TIMEOUT_S = 3.0
UNACKNOWLEDGED_DATA_TIMEOUT_MS = 1500
# The message type and the FLV tag's media header.
TAG_FORMATS = {
    FrameType.KEYFRAME: (VIDEO, b"\x17\x01\0\0\0"),
    FrameType.DELTA: (VIDEO, b"\x27\x01\0\0\0"),
    FrameType.AUDIO: (AUDIO, b"\xaf\x01"),
}


class RtmpSession(PublisherSession):
    protocol = "rtmp"

    async def publish_frames(self) -> None:
        token = self.stream.deployment.create_publish_token(self.stream.name).decode()
        key = encode_amf_string(f"{self.stream.name}?token={token}")
        async with (
            asyncio.timeout(START_TIMEOUT_S) as timeout,
            connect_rtmp(self.edge, self.carrier) as connection,
        ):
            connection.writer.get_extra_info("socket").setsockopt(
                socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MS
            )
            connection.send_command("publish", key + encode_amf_string("live"))
            await connection.read_command(b"NetStream.Publish.Start")
            timeout.reschedule(None)
            sender = asyncio.create_task(self.send_frames(connection))
            try:
                await connection.read_command(b"NetStream.Publish.Superseded")
            finally:
                sender.cancel()
        raise ConnectionError("superseded")

    async def send_frames(self, connection: RtmpConnection) -> None:
        connection.send_message(VIDEO, b"\x17\0\0\0\0" + AVC_RECORD)
        if self.stream.has_audio:
            connection.send_message(AUDIO, b"\xaf\0" + AAC_RECORD)
        async for frame in self.generate_frames():
            message_type, header = TAG_FORMATS[frame.type]
            timestamp_ms = frame.decode_time_us // 1000
            connection.send_message(message_type, header + frame.payload, timestamp_ms)
