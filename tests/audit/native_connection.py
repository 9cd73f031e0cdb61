"""A native connection (docs/internals/native-protocol.md) with its clock and liveness."""

import asyncio
import contextlib
import math
import struct
import time
from collections.abc import AsyncIterator
from typing import NamedTuple

from .carrier import Carrier
from .deployment import HTTP_PORT, NATIVE_PORT, Node
from .encoding import (
    Message, decode_message, decode_zigzag, encode_field, encode_fixed64_field, encode_zigzag
)
from .websocket import UPGRADE_REQUEST, WebSocketDecoder, encode_websocket_frame

CONTROL, FRAME, SEGMENT, DECODE_ONLY_FRAME = 1, 2, 3, 4
# The field numbers of ClientMessage and of EdgeMessage in src/wire/native.proto.
HELLO, PING, SUBSCRIBE, REQUEST_KEYFRAME, REQUEST_TICKET, CLAIM, LIST, FETCH, CLOSE = range(1, 10)
PONG, EDGE_STATUS, GAP, STREAM_STATUS, TICKET, ACCEPTED = range(1, 7)
KEYFRAME_REQUESTED, SEGMENT_ACKNOWLEDGED, SEGMENT_LIST, CLOSED = range(7, 11)
UNKNOWN_GAP, FLOW_STATUS = 11, 12
FLOW_STATES = ("flowing", "idle", "overdue")
CLOSE_REASONS = ("superseded", "unavailable", "rejected", "stopped")
HEADER = struct.Struct(">BII")
IDLE_PING_INTERVAL_S = 0.07
CLOCK_PING_INTERVAL_S = 1.0
MAX_CLOCK_DRIFT = 400e-6
POLL_INTERVAL_S = 0.02

Epoch = tuple[int, int, int, int]


class EdgeUnavailableError(ConnectionError):
    """The edge is silent, draining or cut off, but has not closed the channel."""


class Delivery(NamedTuple):
    """A message of a channel. `control_type` and `message` apply to the type CONTROL."""

    time: float
    message_type: int
    body: bytes
    control_type: int
    message: Message


def decode_epoch(message: Message) -> Epoch:
    get = message.get_integer
    return get(1), get(2), get(3), get(4)


def encode_epoch(epoch: Epoch) -> bytes:
    return encode_triple(epoch[:3]) + encode_fixed64_field(4, epoch[3])


def encode_triple(values: tuple[int, int, int]) -> bytes:
    """Encode a SegmentKey, whose fields have the types of an Epoch's first three."""
    return (
        encode_field(1, values[0]) + encode_fixed64_field(2, values[1]) + encode_field(3, values[2])
    )


class NativeConnection(asyncio.Protocol):
    """Uses one channel at a time. Every failure surfaces as a ConnectionError."""

    transport: asyncio.Transport

    def __init__(self, uses_websocket: bool) -> None:
        self.websocket = WebSocketDecoder() if uses_websocket else None
        self.channel = 0
        self.buffer = bytearray()
        self.deliveries: asyncio.Queue[Delivery | ConnectionError] = asyncio.Queue()
        self.input_time = self.ping_time = time.monotonic()
        # The lowest bound of all pings, extrapolated to the local time 0 at MAX_CLOCK_DRIFT.
        self.offset_bound = math.inf

    def get_max_clock_offset(self) -> float:
        """Return an upper bound of the edge's clock minus the local clock, in seconds."""
        return self.offset_bound + MAX_CLOCK_DRIFT * time.monotonic()

    def send_message(self, message_type: int, body: bytes, channel: int | None = None) -> None:
        if not self.transport.is_closing():
            channel = self.channel if channel is None else channel
            content = HEADER.pack(message_type, channel, len(body)) + body
            self.transport.write(encode_websocket_frame(content) if self.websocket else content)

    def open_channel(self, control_type: int, body: bytes) -> None:
        self.channel += 1
        self.send_message(CONTROL, encode_field(control_type, body))

    def send_ping(self) -> None:
        self.ping_time = time.monotonic()
        ping = encode_field(1, encode_zigzag(int(self.ping_time * 1e6)))
        self.send_message(CONTROL, encode_field(PING, ping), channel=0)

    async def receive_delivery(self) -> Delivery:
        delivery = await self.deliveries.get()
        if isinstance(delivery, ConnectionError):
            raise delivery
        return delivery

    async def receive_control(self, control_type: int) -> Delivery:
        while (delivery := await self.receive_delivery()).control_type != control_type:
            pass
        return delivery

    async def monitor_liveness(self, silence_timeout_s: float) -> None:
        """Time the silence from a ping, so that a delay in this process causes no failover."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            now = time.monotonic()
            if self.input_time < self.ping_time:
                if now - self.ping_time > silence_timeout_s - IDLE_PING_INTERVAL_S:
                    self.report_failure(EdgeUnavailableError("silent"))
                    return
            elif (
                now - self.input_time > IDLE_PING_INTERVAL_S
                or now - self.ping_time > CLOCK_PING_INTERVAL_S
            ):
                self.send_ping()

    def report_failure(self, error: ConnectionError) -> None:
        self.deliveries.put_nowait(error)

    def connection_lost(self, exc: Exception | None) -> None:
        self.report_failure(ConnectionError("disconnected"))

    def data_received(self, data: bytes) -> None:
        self.input_time = time.monotonic()
        self.buffer += self.websocket.decode_input(data) if self.websocket else data
        while len(self.buffer) >= HEADER.size:
            message_type, channel, size = HEADER.unpack_from(self.buffer)
            if len(self.buffer) < HEADER.size + size:
                return
            body = bytes(self.buffer[HEADER.size:HEADER.size + size])
            del self.buffer[:HEADER.size + size]
            if channel in (0, self.channel):
                self.handle_message(message_type, body)

    def handle_message(self, message_type: int, body: bytes) -> None:
        control_type, message = 0, Message()
        if message_type == CONTROL:
            envelope = decode_message(body)
            (control_type,) = envelope.strings
            message = envelope.get_message(control_type)
        if control_type == PONG:
            client_time, edge_time = (decode_zigzag(message.get_integer(n)) for n in (1, 2))
            bound = (edge_time - client_time * (1 + MAX_CLOCK_DRIFT)) / 1e6
            self.offset_bound = min(self.offset_bound, bound)
        elif control_type == EDGE_STATUS:
            if message.get_integer(1):
                self.report_failure(EdgeUnavailableError("unavailable: edge status"))
        elif control_type == CLOSED:
            reason = CLOSE_REASONS[message.get_integer(1)]
            self.report_failure(ConnectionError(f"{reason}: {message.get_bytes(2).decode()}"))
        else:
            delivery = Delivery(self.input_time, message_type, body, control_type, message)
            self.deliveries.put_nowait(delivery)


@contextlib.asynccontextmanager
async def connect_native(
    edge: Node, carrier: Carrier, silence_timeout_s: float
) -> AsyncIterator[NativeConnection]:
    connection = NativeConnection(carrier.uses_websocket)
    port_offset = HTTP_PORT if carrier.uses_websocket else NATIVE_PORT
    with contextlib.ExitStack() as cleanup:
        async with asyncio.timeout(silence_timeout_s):
            connection.transport, _ = await asyncio.get_running_loop().create_connection(
                lambda: connection, **carrier.get_connection_arguments(edge, port_offset)
            )
            cleanup.callback(connection.transport.abort)
            if connection.websocket:
                connection.transport.write(UPGRADE_REQUEST)
                await connection.websocket.response_event.wait()
        connection.send_message(CONTROL, encode_field(HELLO, encode_field(1, 1)))
        connection.send_ping()
        cleanup.callback(asyncio.create_task(connection.monitor_liveness(silence_timeout_s)).cancel)
        yield connection
