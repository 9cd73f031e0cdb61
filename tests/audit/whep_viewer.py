"""A WHEP viewer of the video. It reads the RTP packets without a jitter buffer."""

import asyncio

from aiortc import RTCRtpReceiver
from aiortc.codecs.h264 import h264_depayload
from aiortc.rtp import RtpPacket

from .flv_viewers import READ_TIMEOUT_S
from .media import FrameType, identify_payload
from .stream_context import EdgeSelector, StreamContext
from .webrtc_peer import create_peer, negotiate_session
from .whip_publisher import LENGTH_BYTES, START_CODE

SEQUENCE_MODULUS, TIMESTAMP_MODULUS = 1 << 16, 1 << 32
TICKS_PER_MS = 90
UNIT_TYPE_MASK = 0x1F


class WhepViewer:
    def __init__(self, stream: StreamContext, viewer_id: int) -> None:
        self.stream = stream
        self.id = viewer_id
        self.packets: asyncio.Queue[RtpPacket] = asyncio.Queue()

    def write_event(self, kind: str, **fields: object) -> None:
        self.stream.recorder.write_event(kind, viewer=self.id, **fields)

    async def watch_stream(self) -> None:
        edge, carrier = EdgeSelector(self.stream).choose_edge(), self.stream.choose_carrier("whep")
        self.write_event("viewer_connect", edge=edge.name, carrier=carrier.get_name())
        try:
            async with create_peer() as peer:
                receiver = peer.addTransceiver("video", "recvonly").receiver
                receiver._handle_rtp_packet = lambda packet, **_: self.packets.put(packet)
                async with asyncio.timeout(READ_TIMEOUT_S):
                    await negotiate_session(peer, edge, carrier, f"/live/{self.stream.name}/whep")
                await self.receive_frames(receiver)
        except (OSError, EOFError) as error:
            self.write_event("viewer_disconnect", reason=str(error) or type(error).__name__)

    async def receive_frames(self, receiver: RTCRtpReceiver) -> None:
        """The edge reports a gap as a missing sequence number."""
        previous: RtpPacket | None = None
        content, tick_count = b"", 0
        while True:
            async with asyncio.timeout(READ_TIMEOUT_S):
                packet = await self.packets.get()
            if previous and packet.ssrc != previous.ssrc or not packet.payload:
                continue  # Padding.
            if previous:
                step = packet.timestamp - previous.timestamp + TIMESTAMP_MODULUS // 2
                tick_count += step % TIMESTAMP_MODULUS - TIMESTAMP_MODULUS // 2
                if packet.sequence_number != (previous.sequence_number + 1) % SEQUENCE_MODULUS:
                    self.write_event("gap")
                    content = b""
                    await receiver._send_rtcp_pli(packet.ssrc)
            previous, content = packet, content + h264_depayload(packet.payload)
            if packet.marker:
                self.record_frame(content.split(START_CODE)[-1], tick_count // TICKS_PER_MS)
                content = b""

    def record_frame(self, unit: bytes, timestamp_ms: int) -> None:
        is_keyframe = unit[0] & UNIT_TYPE_MASK == FrameType.KEYFRAME & UNIT_TYPE_MASK
        session, index, is_intact = identify_payload(
            self.stream.name, len(unit).to_bytes(LENGTH_BYTES, "big") + unit,
            FrameType.KEYFRAME if is_keyframe else FrameType.DELTA,
        )
        self.write_event(
            "frame", session=session, index=index, is_intact=is_intact, is_presented=True,
            timestamp_ms=timestamp_ms,
        )
