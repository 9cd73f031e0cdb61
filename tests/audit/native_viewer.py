"""A native viewer that fails over and resumes. It records what edges send, unfiltered."""

import asyncio

from . import native_connection as native
from .encoding import Reader, decode_zigzag, encode_field
from .media import AUDIO_FLAG, identify_media
from .stream_context import EdgeSelector, StreamContext

SILENCE_TIMEOUT_S = 0.25
RETRY_DELAY_S = 0.01
# The protocol leaves the last deadline check to the client; this is the documented value.
MAX_FRAME_AGE_S = 0.49
STOP_START_NONCE = 2**64 - 1


class NativeViewer:
    def __init__(self, stream: StreamContext, viewer_id: int, accepts_decode_only: bool) -> None:
        self.stream = stream
        self.id = viewer_id
        self.accepts_decode_only = accepts_decode_only
        self.position: tuple[native.Epoch, int] | None = None
        self.video_epoch: native.Epoch | None = None

    def write_event(self, kind: str, **fields: object) -> None:
        self.stream.recorder.write_event(kind, viewer=self.id, **fields)

    async def watch_stream(self) -> None:
        edges = EdgeSelector(self.stream)
        while True:
            edge, carrier = edges.choose_edge(), self.stream.choose_carrier("native")
            self.write_event("viewer_connect", edge=edge.name, carrier=carrier.get_name())
            try:
                async with native.connect_native(edge, carrier, SILENCE_TIMEOUT_S) as connection:
                    await self.receive_frames(connection)
            except OSError as error:
                self.write_event("viewer_disconnect", reason=str(error) or type(error).__name__)
            edges.record_failure(edge)
            await asyncio.sleep(RETRY_DELAY_S)

    async def receive_frames(self, connection: native.NativeConnection) -> None:
        request = encode_field(1, self.stream.name.encode())
        request += encode_field(7, int(self.accepts_decode_only))
        if self.stream.deployment.claims:
            token = self.stream.deployment.create_token(self.stream.name, "play")
            request += encode_field(5, token)
        if self.position:
            epoch, sequence = self.position
            request += encode_field(2, native.encode_epoch(epoch)) + encode_field(3, sequence)
            request += encode_field(8, int(self.accepts_decode_only and epoch != self.video_epoch))
        connection.open_channel(native.SUBSCRIBE, request)
        while True:
            delivery = await connection.receive_delivery()
            if delivery.message_type in (native.FRAME, native.DECODE_ONLY_FRAME):
                self.record_frame(connection, delivery)
            elif delivery.control_type == native.GAP:
                epoch = native.decode_epoch(delivery.message.get_message(1))
                first, last, reason = map(delivery.message.get_integer, (2, 3, 4))
                self.position = epoch, last
                self.write_event("gap", epoch=epoch, first=first, last=last, reason=reason)
                request_keyframe(connection)
            elif delivery.control_type == native.UNKNOWN_GAP:
                epoch = native.decode_epoch(delivery.message.get_message(1))
                self.write_event("unknown_gap", epoch=epoch, reason=delivery.message.get_integer(2))
            elif delivery.control_type == native.STREAM_STATUS:
                epoch = native.decode_epoch(delivery.message.get_message(1))
                if epoch[1] == STOP_START_NONCE:
                    self.write_event("stop_notice", generation=epoch[0])
            elif delivery.control_type == native.FLOW_STATUS:
                state = native.FLOW_STATES[delivery.message.get_integer(1)]
                self.write_event("flow_state", state=state)

    def record_frame(self, connection: native.NativeConnection, delivery: native.Delivery) -> None:
        reader = Reader(delivery.body)
        read_varint, read_integer = reader.read_varint, reader.read_integer
        epoch = read_varint(), read_integer(8), read_varint(), read_integer(8)
        sequence = read_varint()
        ingest_time = decode_zigzag(read_varint()) / 1e6 - connection.get_max_clock_offset()
        is_video = not delivery.body[reader.offset] & AUDIO_FLAG
        session, index, is_intact = identify_media(self.stream.name, reader)
        fields = {
            "time": delivery.time, "session": session, "index": index, "is_intact": is_intact,
            "epoch": epoch, "sequence": sequence,
        }
        if delivery.message_type == native.DECODE_ONLY_FRAME:
            self.write_event("decode_only_frame", **fields)
            return
        is_presented = delivery.time - ingest_time <= MAX_FRAME_AGE_S
        if not is_presented or (self.position and self.position < (epoch, sequence - 1)
                                and sequence > 0):
            request_keyframe(connection)
        self.position = epoch, sequence
        if is_video:
            self.video_epoch = epoch
        self.write_event("frame", is_presented=is_presented, **fields)


def request_keyframe(connection: native.NativeConnection) -> None:
    connection.send_message(native.CONTROL, encode_field(native.REQUEST_KEYFRAME, b""))
