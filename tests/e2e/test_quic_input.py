"""The input of a QUIC client ends at most its own connection, and takes bounded memory."""

import select
import socket
import struct

import pytest
import quic_client as quic
from http_tools import read_metrics
from native_client import decode_message, encode_control, encode_field, native

pytest_plugins = ["relay_launcher"]

UNEXPECTED_MESSAGE, MISSING_EXTENSION = 0x100 + 10, 0x100 + 109
RETIREMENT_LIMIT = 16
WEBSOCKET_REQUEST = (
    b"GET /v1/native HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
)


@pytest.fixture
def relay(launcher, tmp_path):
    """Its one worker handles the datagrams of all clients in order."""
    # The kernel chooses a free TCP port, but another process may have that UDP port.
    for attempt in range(5):
        directory = tmp_path / str(attempt)
        launcher.initialize_directory(directory)
        relay = launcher.launch_relay(directory)
        if "native clients of this port use TCP" not in relay.read_log():
            return relay
    pytest.fail(relay.read_log())


@pytest.fixture
def address(relay):
    return relay.get_address("native")


def connect_client(address):
    client = quic.QuicClient(address)
    client.receive_frame(quic.HANDSHAKE_DONE)
    return client


def change_address(client, changes_id):
    client.open_socket()
    if changes_id:
        client.destination_id = client.unused_server_ids.pop(0)


def is_answered_at_address(client):
    client.send_frames(bytes([quic.PING]))
    return select.select([client.socket], [], [], 0.05)[0]


def send_messages(client, packet_number, first_index, messages):
    """Send a source packet of the last mile with one chunk for each of `messages`."""
    packet = b"\0" + struct.pack(">BII", 1, packet_number, packet_number)
    for index, message in enumerate(messages, first_index):
        header = (len(message) + 1, index << 2, len(message), 0)
        # A field without its tag is a varint.
        packet += b"".join(encode_field(1, value)[1:] for value in header) + message
    client.send_frames(bytes([quic.DATAGRAM]) + quic.pack_integers(len(packet)) + packet)


def open_session(address):
    """Return the client and its session token."""
    client = connect_client(address)
    send_messages(client, 0, 0, [encode_control(0, native.HELLO, 1)])
    client.receive_frame(quic.DATAGRAM)
    # The prefix of HTTP/3, the packet header and the chunk header precede the message.
    body = client.datagrams[0][1 + 9 + 4 + native.HEADER.size:]
    return client, decode_message(decode_message(body).get_bytes(2)).get_bytes(4)


def test_missing_transport_parameters_fail_the_handshake(address):
    client = quic.QuicClient(address, omitted_extension=quic.TRANSPORT_PARAMETERS_EXTENSION)
    client.receive_frame(quic.TRANSPORT_CLOSE)
    assert client.close_code == MISSING_EXTENSION
    connect_client(address)


def test_tls_key_update_closes_the_connection(address):
    client = connect_client(address)
    client.send_frames(quic.pack_crypto(b"\x18\0\0\1\0"))
    client.receive_frame(quic.TRANSPORT_CLOSE)
    assert client.close_code == UNEXPECTED_MESSAGE
    connect_client(address)


def test_relay_follows_a_quic_key_update(address, wait_until):
    client = connect_client(address)
    client.send_keys[quic.APPLICATION].update_key()

    def has_relay_updated_key():
        if is_answered_at_address(client):
            # It raises an exception unless the packet has the key of its phase.
            client.open_packet(client.socket.recv(65536))
        return client.receive_keys[quic.APPLICATION].phase_flag != 0

    wait_until(has_relay_updated_key)


@pytest.mark.parametrize("first_changes_id", [False, True])
def test_migrations_without_acknowledged_retirements(address, wait_until, first_changes_id):
    client = connect_client(address)
    client.receive_frame(quic.NEW_CONNECTION_ID)
    # The first frame retires the id 0, and the relay retires each of the next at once.
    frames = quic.pack_new_connection_id(100, retire_prior_to=100)
    frames += b"".join(map(quic.pack_new_connection_id, [*range(1, RETIREMENT_LIMIT), 101, 102]))
    client.send_frames(frames)
    change_address(client, first_changes_id)
    wait_until(lambda: is_answered_at_address(client))
    change_address(client, changes_id=True)
    client.send_frames(bytes([quic.PING]))
    connect_client(address)


def test_migration_with_new_connection_id_is_followed(address):
    client = connect_client(address)
    client.receive_frame(quic.NEW_CONNECTION_ID)
    client.send_frames(quic.pack_new_connection_id(1))
    change_address(client, changes_id=True)
    client.send_frames(bytes([quic.PING]))
    client.receive_frame(quic.PATH_CHALLENGE)


def test_unread_replies_stop_the_reading_of_a_session(relay):
    client, _ = open_session(relay.get_address("native"))
    pings = [encode_control(0, native.PING)] * 60
    for number in range(1200):
        send_messages(client, 1 + number, 1 + number * len(pings), pings)
        if number % 100 == 99:
            # The handshake of another client shows that the relay has read its socket.
            connect_client(relay.get_address("native"))
    # A session that had queued a reply to each ping would be closed at 65,536.
    assert read_metrics(relay.get_http_url("admin"))["quic_sessions"] == 1 + 12


def test_unread_replies_stop_the_reading_of_a_tunnel(relay):
    _, token = open_session(relay.get_address("native"))
    hello = encode_control(0, native.HELLO, 1, 0, token)
    host, port = relay.get_address("HTTP").split(":")
    with socket.create_connection((host, int(port)), 2) as tunnel:
        tunnel.sendall(WEBSOCKET_REQUEST + bytes([0x82, 0x80 | len(hello)]) + bytes(4) + hello)
        ping = b"\x89\xfd" + bytes(4 + 125)
        with pytest.raises(TimeoutError):
            for _ in range(10_000):
                tunnel.sendall(ping * 100)
