"""An RTMP publisher of H.264 and AAC."""

import asyncio
import socket

from .flv import create_configuration_tags, create_media_tag
from .publisher_session import PublisherSession
from .rtmp_connection import RtmpConnection, connect_rtmp, encode_amf_string

START_TIMEOUT_S = 3.0
UNACKNOWLEDGED_DATA_TIMEOUT_MS = 1500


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
        for tag_type, timestamp_ms, body in create_configuration_tags(self.stream.has_audio):
            connection.send_message(tag_type, body, timestamp_ms)
        async for frame in self.generate_frames():
            tag_type, timestamp_ms, body = create_media_tag(frame)
            connection.send_message(tag_type, body, timestamp_ms)
