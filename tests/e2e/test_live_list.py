"""`GET /v1/streams` on a cluster of two regions."""

import concurrent.futures
import contextlib
import json
import signal
import socket
import subprocess
import time

import pytest
from control_client import ControlClient
from native_client import NativeClient, encode_field, native
from restartable_deployment import deployment  # noqa: F401
from test_token_validity import sign_token

PREFETCH_FIELD = 22


def claim_streams(connection, names, key):
    """Start a session without frames for each of `names`."""
    for name in names:
        token = sign_token(key, {"sub": name, "scope": "publish", "exp": time.time() + 600})
        connection.open_channel(native.REQUEST_TICKET, name.encode(), token.encode())
        ticket = connection.receive_reply(native.TICKET).get_bytes(1)
        connection.send_control(native.CLAIM, name.encode(), token.encode(), ticket)
        connection.receive_reply(native.ACCEPTED)


def test_any_node_lists_ranks_and_names_what_is_unreachable(
    start_cluster, publish_stream, wait_until
):
    def list_streams(site, query=""):
        client = ControlClient(cluster.get_node(site)["admin_url"])
        return client.call_operation("GET", f"/v1/streams?{query}")

    def list_ranking(site):
        streams = list_streams(site, "sort=viewer_count")["streams"]
        return [(stream["name"], stream["viewer_count"]) for stream in streams]

    cluster = start_cluster("small")
    start_time = time.time()
    for site, name in (("lon", "europe.a"), ("fra", "europe.b"), ("cgk", "southeast-asia.c")):
        publish_stream(cluster.create_publish_url(site, name))
    with contextlib.ExitStack() as cleanup:
        for site, names in (("sin", ["europe.b"] * 2), ("lon", ["europe.b", "southeast-asia.c"])):
            viewer = NativeClient(cluster.get_node(site)["native_address"])
            cleanup.callback(viewer.close)
            viewer.subscribe_to_streams(names)
        ranking = [("europe.b", 3), ("southeast-asia.c", 1), ("europe.a", 0)]
        wait_until(lambda: list_ranking("sin") == ranking == list_ranking("lon"))
        page = list_streams("sin", "sort=viewer_count&limit=1")
        page = list_streams("lon", f"sort=viewer_count&limit=1&cursor={page['next_cursor']}")
        assert [stream["name"] for stream in page["streams"]] == ["southeast-asia.c"]

    wait_until(lambda: list_streams("sin")["streams"][0]["bitrate_bps"] > 20_000)
    page = list_streams("sin", "state=live&limit=1")
    assert (page["stream_count"], page["is_complete"], page["unreachable_nodes"]) == (3, True, [])
    (stream,) = page["streams"]
    assert start_time - 1 <= stream["started_at"] <= time.time()
    assert (stream["ingest_site"], stream["video_codec"], stream["audio_codec"]) == (
        "lon", "h264", None,
    )
    client = ControlClient(cluster.get_node("sin")["admin_url"])
    target = f"/v1/streams?sort=viewer_count&cursor={page['next_cursor']}"
    assert client.send_request("GET", target)[1]["field"] == "cursor"

    cluster.apply_fault(type="partition", sides=[["cgk", "sin"], ["fra", "lon"]])
    wait_until(lambda: list_streams("sin")["unreachable_cells"] == ["europe"])
    command = [cluster.binary, "streams", "list", "--json", "--admin-url", client.admin_url]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and "unreachable cells: [europe]" in result.stderr
    page = json.loads(result.stdout)
    assert (page["is_complete"], page["unreachable_nodes"]) == (False, ["fra/0", "lon/0"])
    assert [stream["name"] for stream in page["streams"]] == ["southeast-asia.c"]


@pytest.mark.parametrize("sort", ["name", "viewer_count"])
def test_pages_cover_a_node_with_many_streams_once(start_relay, tmp_path, sort):
    relay = start_relay()
    client = ControlClient(relay.get_http_url("admin"))
    names = [f"show-{number:04}" for number in range(1200)]
    with contextlib.closing(NativeClient(relay.get_address("native"))) as connection:
        claim_streams(connection, names, (tmp_path / "token.key").read_bytes().strip())
        listed_names, cursor = [], ""
        while cursor is not None:
            target = f"/v1/streams?sort={sort}&limit=400&cursor={cursor}"
            page = client.call_operation("GET", target)
            listed_names += [stream["name"] for stream in page["streams"]]
            cursor = page["next_cursor"]
    assert listed_names == names


def test_viewer_counts_are_current_and_omit_prefetches_and_previews(start_relay, tmp_path):
    def list_counts():
        """Wait until no cached list is older than the last change."""
        change_time = time.monotonic()
        while True:
            request_time = time.monotonic()
            page = client.call_operation("GET", "/v1/streams?limit=10000")
            if request_time - page["age_ms"] / 1000 > change_time + 0.1:
                return [stream["viewer_count"] for stream in page["streams"]]
            time.sleep(0.1)

    relay = start_relay()
    client = ControlClient(relay.get_http_url("admin"))
    # The streams and the viewer counts each need several pages.
    names = [f"show-{number:04}" for number in range(2500)]
    with contextlib.ExitStack() as cleanup:
        publisher = NativeClient(relay.get_address("native"))
        cleanup.callback(publisher.close)
        publisher.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        claim_streams(publisher, names[:550], (tmp_path / "token.key").read_bytes().strip())
        viewer, feed = (NativeClient(relay.get_address("native")) for _ in range(2))
        cleanup.callback(feed.close)
        viewer.subscribe_to_streams(names + names[:1] * 20)
        assert viewer.count_closed_channels() == 0
        host, port = relay.get_http_url().removeprefix("http://").split(":")
        preview = cleanup.enter_context(socket.create_connection((host, int(port))))
        preview.sendall(f"GET /live/{names[1]}/keyframe.mp4 HTTP/1.1\r\nHost: a\r\n\r\n".encode())
        prefetch = encode_field(1, names[0].encode()) + encode_field(PREFETCH_FIELD, 1)
        body = encode_field(native.SUBSCRIBE, prefetch)
        feed.channel = 1
        feed.socket.sendall(native.HEADER.pack(native.CONTROL, 1, len(body)) + body)
        assert feed.count_closed_channels() == 0
        assert list_counts() == [21] + [1] * 549

        # A change of under 10%, which the directory reports only with its next refresh.
        feed.send_control(native.REQUEST_KEYFRAME)
        assert feed.count_closed_channels() == 0
        assert list_counts()[0] == 22
        viewer.close()
        assert list_counts() == [1] + [0] * 549


def test_viewers_of_another_name_with_the_same_id_are_not_counted(
    start_relay, wait_until, tmp_path
):
    def list_counts():
        return [s["viewer_count"] for s in client.call_operation("GET", "/v1/streams")["streams"]]

    relay = start_relay()
    client = ControlClient(relay.get_http_url("admin"))
    name, other_name = "e2cd405791ee6d82", "ffd3356230bef6c1"
    with contextlib.closing(NativeClient(relay.get_address("native"))) as connection:
        claim_streams(connection, [name], (tmp_path / "token.key").read_bytes().strip())
        connection.subscribe_to_streams([other_name] * 2 + [name])
        wait_until(lambda: list_counts() != [0])
        assert connection.count_closed_channels() == 0 and list_counts() == [1]


def test_paused_node_serves_no_old_live_list(deployment):  # noqa: F811
    deployment.write_topology({"europe": ["a", "b", "c"]})
    deployment.start_relays()
    client = ControlClient(deployment.get_admin_url("a"))
    # The collection waits for b, so it is open when a is paused.
    deployment.processes["b"].send_signal(signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        first_reply = executor.submit(client.send_request, "GET", "/v1/streams")
        time.sleep(0.1)
        deployment.processes["a"].send_signal(signal.SIGSTOP)
        deployment.processes["b"].send_signal(signal.SIGCONT)
        time.sleep(4.7)
        deployment.processes["a"].send_signal(signal.SIGCONT)
        pages = [first_reply.result()[1], client.call_operation("GET", "/v1/streams")]
    assert max(page["age_ms"] for page in pages) <= 4500
