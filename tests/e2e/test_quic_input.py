"""QUIC input that fails an assertion of ngtcp2 ends only its own connection."""

import select

import pytest
import quic_client as quic

UNEXPECTED_MESSAGE, MISSING_EXTENSION = 0x100 + 10, 0x100 + 109
RETIREMENT_LIMIT = 16


@pytest.fixture
def address(start_relay):
    """One worker handles the datagrams of all clients in order."""
    return start_relay("edge.workers=1").get_address("native")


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
