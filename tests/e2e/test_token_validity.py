"""Token claims, and sessions that outlive their token."""

import base64
import hmac
import json
import signal
import subprocess
import time

import pytest
from http_tools import fetch_json, fetch_url
from media_tools import encode_clip
from native_client import NativeClient, native
from releases import find_release
from site_deployment import SiteDeployment, find_free_backbone_address, format_topology

pytest_plugins = ["relay_launcher"]

STREAM = "europe.show"
TWO_DAYS_MS = 2 * 86_400_000
# Collects the viewer's WebSockets, and marks those that deliver a frame.
WATCH_SCRIPT = """
const [stream, token] = arguments;
window.sockets = [];
window.WebSocket = class extends WebSocket {
  constructor(url) {
    super(url);
    sockets.push(this);
  }
};
const onFrame = () => (sockets.at(-1).hasFrame = true);
const options = { edgeUrls: [location.origin], stream, token, onFrame, usesWebTransport: false };
import("/web/zephyr.js").then(({ Viewer }) => new Viewer(options));
"""
# Collects the viewer's subscriptions, and the ports of its WebTransport sessions.
WEBTRANSPORT_WATCH_SCRIPT = """
const [stream, token] = arguments;
window.ports = [];
window.subscriptions = [];
window.MessageChannel = class extends MessageChannel {
  constructor() {
    super();
    ports.push(this.port1);
  }
};
const onEdgeChange = (url, transport) => subscriptions.push({ transport });
const onFrame = () => (subscriptions.at(-1).hasFrame = true);
const options = { edgeUrls: [location.origin], stream, token, onFrame, onEdgeChange };
import("/web/zephyr.js").then(({ Viewer }) => new Viewer(options));
"""


def sign_token(key, claims):
    def encode(content):
        return base64.urlsafe_b64encode(content).rstrip(b"=")

    signed = b".".join(encode(json.dumps(part).encode()) for part in ({"alg": "HS256"}, claims))
    return (signed + b"." + encode(hmac.digest(key, signed, "sha256"))).decode()


def test_claims_are_enforced_with_their_cause(start_relay, tmp_path):
    relay = start_relay("auth.anonymous_play=false")
    key, now = (tmp_path / "token.key").read_bytes().strip(), int(time.time())
    for claims, expected_status, cause in (
        ({"exp": (now + 600) * 1000}, 403, "not milliseconds"),
        ({"exp": (now - 600) * 1000.0}, 403, "not milliseconds"),
        ({"exp": str(now + 600)}, 403, "JSON string"),
        ({}, 403, "missing"),
        ({"exp": now + 900, "nbf": now + 600}, 403, "not valid yet"),
        ({"exp": now + 600, "aud": "billing"}, 403, "auth.token_audience"),
        ({"exp": now + 600.5, "nbf": now, "aud": ["billing", "zephyr"]}, 415, "application/sdp"),
    ):
        token = sign_token(key, {"sub": STREAM, "scope": "play"} | claims)
        status, body = fetch_url(f"{relay.get_http_url()}/live/{STREAM}/whep?token={token}", "POST")
        assert (status, cause in body.decode()) == (expected_status, True), claims


def test_token_command_finds_the_key_of_a_data_directory(
    zephyr_binary, start_cluster, start_relay, wait_until, tmp_path
):
    def is_token_valid(data_directory, http_url):
        command = [zephyr_binary, "token", "--state-dir", data_directory, "--play", STREAM]
        token = subprocess.check_output(command, text=True).strip()
        return fetch_url(f"{http_url}/live/{STREAM}.flv?token={token}", "HEAD")[0] == 200

    cluster = start_cluster("small", "--set", "auth.anonymous_play=false")
    data_directory = cluster.state_directory / "sin-0/data"
    assert is_token_valid(data_directory, cluster.get_node("fra")["http_url"])

    relay = start_relay("auth.anonymous_play=false")
    (tmp_path / "next.key").write_text("n" * 32)
    config = tmp_path / "relay.toml"
    config.write_text(config.read_text().replace("token.key", "next.key"))
    relay.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in relay.read_log())
    assert is_token_valid(tmp_path / "data", relay.get_http_url())


def test_expired_token_resumes_only_a_running_broadcast(start_relay, wait_until, tmp_path):
    (offset_path := tmp_path / "offset").write_text("0")
    relay = start_relay(f"clock.wall_offset_file={offset_path}")
    wait_until(lambda: fetch_url(f"{relay.get_http_url('admin')}/healthz")[0] == 200)
    tokens = {name: relay.create_token(name).encode() for name in ("first", "superseded")}

    def request_ticket(name):
        client = NativeClient(relay.get_address("native"))
        client.open_channel(native.REQUEST_TICKET, name.encode(), tokens[name])
        return client.receive_reply(native.TICKET).get_bytes(1)

    def claim_stream(name, ticket, attempt, token=None):
        client = NativeClient(relay.get_address("native"))
        client.open_channel(native.CLAIM, name.encode(), token or tokens[name], ticket, attempt)
        client.receive_reply(native.ACCEPTED)
        return client

    old_ticket, new_ticket = request_ticket("superseded"), request_ticket("superseded")
    ticket, unused_ticket = request_ticket("first"), request_ticket("first")
    sessions = [claim_stream("superseded", each, 1) for each in (old_ticket, new_ticket)]
    sessions.append(claim_stream("first", ticket, 1))
    offset_path.write_text(str(TWO_DAYS_MS))

    session = claim_stream("first", ticket, 2)
    with pytest.raises(ConnectionError, match="superseded"):
        claim_stream("superseded", old_ticket, 9)
    with pytest.raises(ConnectionError, match="rejected: the token expired"):
        request_ticket("first")
    with pytest.raises(ConnectionError, match="rejected: .* not running"):
        claim_stream("first", unused_ticket, 1)
    with pytest.raises(ConnectionError, match="rejected: .* not a publish token"):
        claim_stream("first", ticket, 3, tokens["superseded"])
    session.send_control(native.CLOSE, 1)
    session.receive_reply(native.CLOSED)
    status_url = f"{relay.get_http_url('admin')}/v1/streams/first"
    wait_until(lambda: "ended" in json.dumps(fetch_json(status_url)))
    with pytest.raises(ConnectionError, match="rejected: .* not running"):
        claim_stream("first", ticket, 3)


def test_expired_token_starts_no_broadcast_at_an_older_registrar(launcher, tmp_path):
    deployment = SiteDeployment(launcher, tmp_path)
    sites = {name: ("europe", [find_free_backbone_address()]) for name in ("fra", "lon")}
    cell = '[[cells]]\nregion = "europe"\nversion = 1\nmembers = ["fra/0"]\n'
    deployment.write_topology(format_topology(sites, [("fra", "lon")]) + cell)
    (offset_path := tmp_path / "offset").write_text("0")
    deployment.start_node("fra", binary=find_release())
    edge = deployment.start_node("lon", f"clock.wall_offset_file={offset_path}")
    deployment.wait_until_connected()
    token = edge.create_token(STREAM).encode()

    def send_request(control_type, reply_type, *fields):
        client = NativeClient(edge.get_address("native"))
        client.open_channel(control_type, STREAM.encode(), token, *fields)
        return client, client.receive_reply(reply_type)

    ticket, unused_ticket = (
        send_request(native.REQUEST_TICKET, native.TICKET)[1].get_bytes(1) for _ in range(2)
    )
    sessions = [send_request(native.CLAIM, native.ACCEPTED, ticket, 1)]
    offset_path.write_text(str(TWO_DAYS_MS))

    with pytest.raises(ConnectionError, match="not running"):
        send_request(native.CLAIM, native.ACCEPTED, unused_ticket, 1)
    sessions.append(send_request(native.CLAIM, native.ACCEPTED, ticket, 2))


def test_publisher_and_viewer_fail_over_with_expired_tokens(
    start_cluster, start_process, wait_until, tmp_path
):
    cluster = start_cluster("small", "--set", "auth.anonymous_play=false")
    clip = encode_clip(tmp_path / "clip.flv", "testsrc2", "160x90", 60)
    edges = [f"--edge={cluster.get_node(site)['native_address']}" for site in ("cgk", "sin")]
    viewer_log, publisher_log = tmp_path / "viewer.log", tmp_path / "publisher.log"
    tokens = {
        scope: cluster.run_command("token", scope, STREAM, "--lifetime-s=60").strip()
        for scope in ("--play", "--publish")
    }
    watch = [cluster.binary, "watch", STREAM, "--token", tokens["--play"]]
    publish = [cluster.binary, "publish", STREAM, clip, "--token", tokens["--publish"]]
    with viewer_log.open("w") as viewer_output, publisher_log.open("w") as publisher_output:
        viewer = start_process(watch + edges, stderr=viewer_output)
        publisher = start_process(publish + edges, stderr=publisher_output)
    wait_until(lambda: "first picture" in viewer_log.read_text())

    (cluster.state_directory / "sin-0/wall-offset-ms").write_text("90000")
    cluster.apply_fault(type="kill_site", site="cgk")
    sin_address = cluster.get_node("sin")["native_address"]

    def has_failed_over():
        assert publisher.poll() is None, publisher_log.read_text()
        assert viewer.poll() is None, viewer_log.read_text()
        return (
            f"live at {sin_address}" in publisher_log.read_text()
            and "kbit/s" in viewer_log.read_text().partition(sin_address)[2]
        )

    wait_until(has_failed_over)
    result = subprocess.run(watch + edges[1:], capture_output=True, text=True, timeout=30)
    assert "the token expired" in result.stderr


@pytest.mark.parametrize("transport", ["websocket", "webtransport"])
def test_browser_viewer_reconnects_with_expired_token(
    start_relay, publish_stream, wait_until, browser, tmp_path, transport
):
    (offset_path := tmp_path / "offset").write_text("0")
    relay = start_relay("auth.anonymous_play=false", f"clock.wall_offset_file={offset_path}")
    publish_stream(relay.create_publish_url(STREAM))
    claims = {"sub": STREAM, "scope": "play", "exp": time.time() + 60}
    token = sign_token((tmp_path / "token.key").read_bytes().strip(), claims)
    browser.get(relay.get_http_url())
    if transport == "websocket":
        browser.execute_script(WATCH_SCRIPT, STREAM, token)
        wait_until(lambda: browser.execute_script("return window.sockets?.at(-1)?.hasFrame"))
        list_name, close_script = "sockets", "sockets.at(-1).close()"
    else:
        browser.execute_script(WEBTRANSPORT_WATCH_SCRIPT, STREAM, token)
        expected_state = {"transport": transport, "hasFrame": True}
        wait_until(lambda: browser.execute_script("return subscriptions.at(-1)") == expected_state)
        list_name = "subscriptions"
        close_script = "ports.at(-1).onmessage({ data: { type: 'close', detail: 'reset' } })"
    offset_path.write_text("90000")
    count = browser.execute_script(f"const n = {list_name}.length; {close_script}; return n")
    script = f"return {list_name}.length > {count} && {list_name}.at(-1).hasFrame"
    wait_until(lambda: browser.execute_script(script))
