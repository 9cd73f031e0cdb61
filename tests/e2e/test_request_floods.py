"""One client's requests cost a bounded share of an edge, and never lock out other viewers."""

import contextlib
import http.client
import socket
import urllib.request

import pytest
from http_tools import read_metrics
from native_client import NativeClient, encode_control, native
from scenario_tools import SOURCE_DIRECTORY

CHANNEL_LIMIT = 4096
WAITING_STREAM_LIMIT = 30_000
PENDING_WHEP_LIMIT = 4096


def read_metric(relay, name):
    return read_metrics(relay.get_http_url("admin"))[name]


def open_flv_request(relay, name, source_host="127.0.0.1"):
    """Return the response's status and its socket."""
    host, port = relay.get_address("HTTP").split(":")
    connection = socket.create_connection((host, int(port)), 30, (source_host, 0))
    connection.sendall(f"GET /live/{name}.flv HTTP/1.1\r\n\r\n".encode())
    return int(connection.recv(4096).split()[1]), connection


def assert_plays(relay, name):
    with urllib.request.urlopen(f"{relay.get_http_url()}/live/{name}.flv", timeout=30) as response:
        assert len(response.read(2000)) == 2000


def test_nonexistent_names_are_bounded_and_spare_viewers(start_relay, publish_stream):
    """Every client has the same address, as behind a carrier's NAT."""
    relay = start_relay()
    early_viewer = NativeClient(relay.get_address("native"))
    early_viewer.subscribe_to_streams(["later"])
    clients = [NativeClient(relay.get_address("native")) for _ in range(50)]
    for client_index, client in enumerate(clients):
        client.subscribe_to_streams(f"x{client_index}-{index}" for index in range(CHANNEL_LIMIT))
        client.count_closed_channels()
        for other in (early_viewer, *clients[:client_index]):
            other.socket.sendall(encode_control(0, native.PING))
    publish_stream(relay.create_publish_url("show"))
    assert_plays(relay, "show")
    assert read_metric(relay, "edge_streams") <= 1.5 * WAITING_STREAM_LIMIT
    assert early_viewer.count_closed_channels() == 0
    publish_stream(relay.create_publish_url("later"))
    early_viewer.receive_reply(None)


@pytest.mark.parametrize("name", ["show", "nonexistent"])
def test_repeated_subscriptions_give_way_at_viewer_limit(start_relay, publish_stream, name):
    relay = start_relay("edge.workers=1", "edge.max_viewers=100")
    publish_stream(relay.create_publish_url("show"))
    client = NativeClient(relay.get_address("native"))
    client.subscribe_to_streams([name] * 150)
    assert client.count_closed_channels() >= 50
    assert_plays(relay, "show")
    assert b"holds the most" in client.receive_reply(native.CLOSED).get_bytes(2)


def test_http_flood_gives_way_but_waiting_audience_stays(start_relay, publish_stream):
    relay = start_relay("edge.workers=1", "edge.max_viewers=100")
    audience = [open_flv_request(relay, "celebrity") for _ in range(60)]
    audience.append(open_flv_request(relay, "friend", source_host="127.0.0.2"))
    flood = [open_flv_request(relay, f"x{index}") for index in range(100)]
    publish_stream(relay.create_publish_url("show"))
    assert_plays(relay, "show")
    assert flood[0][1].recv(1) == b""
    for name in ("celebrity", "friend"):
        publish_stream(relay.create_publish_url(name))
    for status, connection in audience:
        assert (status, connection.recv(3)) == (200, b"FLV")


def test_idle_connections_are_evicted_at_connection_limit(start_relay, publish_stream):
    relay = start_relay("edge.workers=1", "edge.max_connections=50")
    publish_stream(relay.create_publish_url("show"))
    assert_plays(relay, "show")
    _, waiting_viewer = open_flv_request(relay, "later")
    host, port = relay.get_address("HTTP").split(":")
    other_client = socket.create_connection((host, int(port)), 30, ("127.0.0.2", 0))
    idle_clients = [socket.create_connection((host, int(port)), 30) for _ in range(200)]
    assert_plays(relay, "show")
    assert idle_clients[0].recv(1) == b""
    other_client.sendall(b"GET /live/show.flv HTTP/1.1\r\n\r\n")
    assert other_client.recv(12) == b"HTTP/1.1 200"
    publish_stream(relay.create_publish_url("later"))
    assert waiting_viewer.recv(3) == b"FLV"
    assert read_metric(relay, "edge_evicted_connections_total") >= 150
    assert read_metric(relay, "edge_refused_connections_total") == 0


def test_one_address_cannot_hold_every_connection(start_relay):
    relay = start_relay("edge.workers=1", "edge.max_connections=20")
    flood = [open_flv_request(relay, "show") for _ in range(20)]
    host, port = relay.get_address("HTTP").split(":")

    def is_refused(source_host):
        with socket.create_connection((host, int(port)), 30, (source_host, 0)) as connection:
            return connection.recv(1) == b""

    assert is_refused("127.0.0.1")
    others = [open_flv_request(relay, "show", f"127.0.0.{2 + index}") for index in range(10)]
    assert [status for status, _ in others] == [200] * 10
    assert [connection.recv(1) for _, connection in flood[:10]] == [b""] * 10
    # No address has more connections than there are addresses, so the full edge keeps its clients.
    assert is_refused("127.0.0.100")
    assert read_metric(relay, "edge_evicted_connections_total") == 10


def test_two_addresses_cannot_hold_every_connection(start_relay):
    relay = start_relay("edge.workers=1", "edge.max_connections=20")
    flood = [open_flv_request(relay, "show", f"127.0.0.{1 + index % 2}") for index in range(20)]
    assert [status for status, _ in flood] == [200] * 20
    address = relay.get_address("HTTP")
    connection = http.client.HTTPConnection(address, timeout=30, source_address=("127.0.0.3", 0))
    connection.request("GET", "/live/show.flv")
    assert connection.getresponse().status == 200


def test_square_root_of_addresses_cannot_hold_every_connection(start_relay):
    relay = start_relay("edge.workers=1", "edge.max_connections=100")
    flood = [open_flv_request(relay, "show", f"127.0.0.{1 + index % 10}") for index in range(100)]
    assert [status for status, _ in flood] == [200] * 100
    others = [open_flv_request(relay, "show", f"127.0.1.{1 + index}") for index in range(15)]
    assert [status for status, _ in others] == [200] * 15


def test_whep_offers_that_never_connect_give_way(dedicated_cores, start_relay, publish_stream):
    relay = start_relay("edge.workers=1", "edge.max_connections=4200")
    publish_stream(relay.create_publish_url("show"))
    assert_plays(relay, "show")
    offer = (SOURCE_DIRECTORY / "tests/fuzz/seeds/sdp/offer.sdp").read_bytes()
    connections = [http.client.HTTPConnection(relay.get_address("HTTP")) for _ in range(550)]
    headers = {"Content-Type": "application/sdp"}
    for _ in range(8):
        for connection in connections:
            connection.request("POST", "/live/show/whep", offer, headers)
        for connection in connections:
            response = connection.getresponse()
            assert response.status == 201, response.read()
            response.read()
    assert read_metric(relay, "webrtc_sessions") <= PENDING_WHEP_LIMIT


def test_unread_replies_stop_the_reading_of_requests(start_relay):
    relay = start_relay()
    client = NativeClient(relay.get_address("native"))
    ping = encode_control(0, native.PING)
    client.socket.settimeout(2)
    sent_size = 0
    with pytest.raises(TimeoutError):
        while sent_size < 100 << 20:
            sent_size += client.socket.send((ping * 10_000)[sent_size % len(ping):])
    client.socket.settimeout(30)
    # The client is not closed, and gets every reply once it reads.
    for _ in range(sent_size // len(ping)):
        client.receive_reply(native.PONG)


def test_media_without_a_publisher_is_not_buffered(start_relay):
    client = NativeClient(start_relay().get_address("native"))
    client.socket.sendall(native.HEADER.pack(native.SEGMENT, 1, 30 << 20) + bytes(20_000))
    assert b"before any publisher" in client.receive_reply(native.CLOSED).get_bytes(2)


def test_bad_requests_do_not_fill_the_log(start_relay, wait_until):
    relay = start_relay()
    line_count = relay.read_log().count("\n")
    for listener in ("native", "RTMP", "HTTP"):
        host, port = relay.get_address(listener).split(":")
        for _ in range(100):
            with socket.create_connection((host, int(port)), 30) as connection:
                connection.sendall(b"\xff" * 20 + b"\r\n\r\n")
                with contextlib.suppress(ConnectionResetError):
                    connection.makefile("rb").read()
    assert relay.read_log().count("\n") - line_count < 10

    token = relay.create_token("show").encode()
    for _ in range(200):
        client = NativeClient(relay.get_address("native"))
        client.open_channel(native.REQUEST_TICKET, b"show", token)
        ticket = client.receive_reply(native.TICKET).get_bytes(1)
        client.send_control(native.CLAIM, b"show", token, ticket, 1)
        client.receive_reply(native.ACCEPTED)
        client.socket.sendall(b"\xff" * 20)
        client.receive_reply(native.CLOSED)
        client.close()
    wait_until(lambda: "the rest of them are omitted" in relay.read_log())
    assert 50 <= relay.read_log().count("closing native client") < 200
