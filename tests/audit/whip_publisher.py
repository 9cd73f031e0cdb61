"""A WHIP publisher of H.264 without audio. It takes keyframe requests."""

import asyncio
import fractions
from collections.abc import AsyncIterator

import av
from aiortc import MediaStreamTrack

from .media import PICTURE_PARAMETER_SET, SEQUENCE_PARAMETER_SET, Frame, FrameType
from .publisher_session import PublisherSession
from .webrtc_peer import create_peer, negotiate_session

START_CODE = b"\0\0\0\1"
LENGTH_BYTES = 4
POLL_INTERVAL_S = 0.3
REQUEST_TIMEOUT_S = 1.5


class EncodedTrack(MediaStreamTrack):
    kind = "video"

    def __init__(self, frames: AsyncIterator[Frame]) -> None:
        super().__init__()
        self.frames = frames

    async def recv(self) -> av.Packet:
        if (frame := await anext(self.frames, None)) is None:
            raise ConnectionError("the publisher is silent")
        units = [frame.payload[LENGTH_BYTES:]]
        if frame.type == FrameType.KEYFRAME:
            units[:0] = SEQUENCE_PARAMETER_SET, PICTURE_PARAMETER_SET
        packet = av.Packet(b"".join(START_CODE + unit for unit in units))
        packet.pts, packet.time_base = frame.decode_time_us, fractions.Fraction(1, 1_000_000)
        return packet


class WhipSession(PublisherSession):
    protocol = "whip"
    supports_audio = False

    async def publish_frames(self) -> None:
        token = self.stream.deployment.create_publish_token(self.stream.name).decode()
        async with create_peer() as peer:
            sender = peer.addTransceiver(EncodedTrack(self.generate_frames()), "sendonly").sender
            sender._send_keyframe = self.request_keyframe
            async with asyncio.timeout(2 * REQUEST_TIMEOUT_S):
                path = f"/live/{self.stream.name}/whip?token={token}"
                resource = await negotiate_session(peer, self.edge, self.carrier, path)
            while True:
                await asyncio.sleep(POLL_INTERVAL_S)
                async with asyncio.timeout(REQUEST_TIMEOUT_S):
                    _, reason = await self.carrier.send_request(self.edge, "GET", resource)
                if reason:
                    prefix = "superseded" if b"a newer session" in reason else "closed"
                    raise ConnectionError(f"{prefix}: {reason.decode().strip()}")

    def request_keyframe(self) -> None:
        self.is_keyframe_requested = True
