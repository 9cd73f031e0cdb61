"""A blocking client of the native protocol, for requests that the client library never sends."""

import socket
import struct
import sys

from scenario_tools import SOURCE_DIRECTORY

sys.path.append(str(SOURCE_DIRECTORY / "tests"))
from audit import native_connection as native  # noqa: E402
from audit.encoding import decode_message, encode_field  # noqa: E402


def encode_control(channel, control_type, *values):
    """`values` are the message's fields 1, 2 and so on."""
    fields = b"".join(encode_field(index + 1, value) for index, value in enumerate(values))
    body = encode_field(control_type, fields)
    return native.HEADER.pack(native.CONTROL, channel, len(body)) + body


class NativeClient:
    def __init__(self, address, source_host="127.0.0.1", tls_context=None):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), 30, (source_host, 0))
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=host)
        self.input = self.socket.makefile("rb")
        self.channel = 0
        self.socket.sendall(encode_control(0, native.HELLO, 1))

    def close(self):
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.input.close()
        self.socket.close()

    def open_channel(self, control_type, *values):
        self.channel += 1
        self.send_control(control_type, *values)

    def send_control(self, control_type, *values):
        self.socket.sendall(encode_control(self.channel, control_type, *values))

    def subscribe_to_streams(self, names):
        channels = enumerate(names, self.channel + 1)
        requests = [encode_control(c, native.SUBSCRIBE, name.encode()) for c, name in channels]
        self.channel += len(requests)
        self.socket.sendall(b"".join(requests))

    def receive_message(self):
        """Return the control type and the message, or None and the body of media."""
        message_type, _, size = native.HEADER.unpack(self.input.read(native.HEADER.size))
        body = self.input.read(size)
        if message_type != native.CONTROL:
            return None, body
        envelope = decode_message(body)
        (control_type,) = envelope.strings
        return control_type, envelope.get_message(control_type)

    def receive_reply(self, expected_type):
        """Skip other messages. Raise ConnectionError if a channel is closed unexpectedly."""
        while True:
            control_type, message = self.receive_message()
            if control_type == expected_type:
                return message
            if control_type == native.CLOSED:
                reason = native.CLOSE_REASONS[message.get_integer(1)]
                raise ConnectionError(f"{reason}: {message.get_bytes(2).decode()}")

    def count_closed_channels(self):
        """Return how many channels the edge closed before it answered a ping."""
        self.socket.sendall(encode_control(0, native.PING))
        closed_count = 0
        while (control_type := self.receive_message()[0]) != native.PONG:
            closed_count += control_type == native.CLOSED
        return closed_count
