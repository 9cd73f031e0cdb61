"""Stops, bans and revocations, against real publishers and viewers of every protocol."""

import contextlib
import json
import shutil
import signal
import subprocess
import time

import jwt
import pytest
from control_client import ControlClient
from http_tools import count_durable_segments, fetch_status, fetch_url, read_metrics
from media_tools import FFMPEG, decode_track, encode_file
from releases import find_release
from restartable_deployment import LISTENERS
from test_browser_status import READ_STATES_SCRIPT
from webhook_receiver import WebhookReceiver

pytest_plugins = ["relay_launcher", "restartable_deployment"]

STREAM = "europe.show"
STOP_NOTICE = "moderator has stopped the broadcast"
FRAME_RATE = 15


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    return encode_file(
        tmp_path_factory.mktemp("media") / "clip.flv",
        f"-f lavfi -i testsrc2=size=160x90:rate={FRAME_RATE} -t 90 -pix_fmt yuv420p -c:v libx264"
        f" -preset ultrafast -tune zerolatency -g {FRAME_RATE}",
    )


@pytest.fixture
def start_client(start_process):
    return lambda command: start_process(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)


def build_publish_commands(relay, clip, create_token):
    """Return a command for each protocol, which publishes the stream of that name."""
    send = [*FFMPEG, "-re", "-i", clip, "-c", "copy", "-f"]
    rtmp_url = f"rtmp://{relay.get_address('RTMP')}/live/rtmp?token={create_token('rtmp')}"
    return {
        "rtmp": [*send, "flv", rtmp_url],
        "srt": [*send, "mpegts", "-srt_streamid", f"live/srt?token={create_token('srt')}"]
        + [f"srt://{relay.get_address('SRT')}"],
        "native": [relay.binary, "publish", "native", clip, "--token", create_token("native")]
        + ["--edge", relay.get_address("native")],
    }


def read_failure(process):
    errors = process.communicate(timeout=20)[1].decode()
    assert process.returncode != 0, errors
    return errors


def list_live_names(client):
    return [stream["name"] for stream in client.call_operation("GET", "/v1/streams")["streams"]]


def open_window(browser, url):
    """Return a function that reads the texts of a selector, or else the states of the panels."""
    browser.switch_to.new_window("window")
    browser.get(url)
    handle = browser.current_window_handle

    def read_page(selector=None):
        browser.switch_to.window(handle)
        texts = browser.read_texts(selector) if selector else None
        return " ".join(texts or browser.execute_script(READ_STATES_SCRIPT))

    return read_page


def start_camera(browser, relay, token):
    read_page = open_window(browser, f"{relay.get_http_url()}/live/whip/publish?token={token}")
    browser.select_element("#toggle").click()
    return lambda: read_page("body")


def test_ban_ends_and_refuses_every_ingest_protocol(
    start_relay, start_client, browser, clip, wait_until
):
    relay = start_relay("srt.listen=127.0.0.1:0", "webrtc.listen=127.0.0.1:0")
    client = ControlClient(relay.get_http_url("admin"))
    commands = build_publish_commands(relay, clip, relay.create_token)
    publishers = {name: start_client(command) for name, command in commands.items()}
    read_camera = start_camera(browser, relay, relay.create_token("whip"))
    names = sorted([*commands, "whip"])
    wait_until(lambda: list_live_names(client) == names)

    for name in names * 2:
        reply = client.call_operation("POST", f"/v1/streams/{name}/stop", ban_s=600)
        assert reply["banned_until"] == pytest.approx(time.time() + 600, abs=5)
    errors = {name: read_failure(process) for name, process in publishers.items()}
    assert STOP_NOTICE in errors["native"]
    wait_until(lambda: STOP_NOTICE in read_camera())

    errors = {name: read_failure(start_client(command)) for name, command in commands.items()}
    assert "banned the stream" in errors["rtmp"] and "banned the stream" in errors["native"]
    browser.select_element("#toggle").click()
    wait_until(lambda: "banned the stream" in read_camera())
    wait_until(lambda: list_live_names(client) == [])

    for name in names * 2:
        assert client.call_operation("DELETE", f"/v1/streams/{name}/ban")["banned_until"] is None
    for command in commands.values():
        start_client(command)
    browser.select_element("#toggle").click()
    wait_until(lambda: list_live_names(client) == names)


def test_dashboard_stop_reaches_every_kind_of_viewer(
    start_cluster, start_client, publish_stream, browser, wait_until, tmp_path
):
    cluster = start_cluster("small")
    edge = cluster.get_node("cgk")
    publish_stream(cluster.create_publish_url("lon", STREAM))
    page_url = f"{edge['http_url']}/live/{STREAM}"
    pages = [open_window(browser, f"{page_url}?transport={t}") for t in ("websocket", "whep")]
    watcher = start_client([cluster.binary, "watch", STREAM, "--edge", edge["native_address"]])
    flv_path = tmp_path / "viewer.flv"
    downloader = start_client(["curl", "-s", "-o", flv_path, f"{page_url}.flv"])
    player = start_client([*FFMPEG, "-i", f"{edge['rtmp_url']}/live/{STREAM}", "-f", "null", "-"])

    read_dashboard = open_window(browser, cluster.get_node("sin")["admin_url"])
    browser.select_element("#live summary").click()
    wait_until(lambda: read_dashboard("#live td:nth-child(3)") == "5")
    browser.select_element("#live .stop").click()
    browser.switch_to.alert.accept()
    wait_until(lambda: read_dashboard("#live-notice") == f"{STREAM} is stopped and banned.")
    wait_until(lambda: read_dashboard("#live-status") == "0 live")

    for read_page in pages:
        wait_until(lambda: STOP_NOTICE in read_page())
    assert "a moderator has stopped the stream" in watcher.communicate(timeout=20)[1].decode()
    downloader.wait(20)
    player.wait(20)
    assert b"onBroadcastEnd\x00\x06reason\x02\x00\x07stopped" in flv_path.read_bytes()[-100:]


def test_isolated_edge_records_nothing_after_the_stop(
    start_cluster, start_client, clip, wait_until, tmp_path
):
    cluster = start_cluster("small")
    ingest, other = cluster.get_node("lon"), cluster.get_node("sin")
    url = cluster.create_publish_url("lon", STREAM)
    start_time = time.monotonic()
    publisher = start_client([*FFMPEG, "-re", "-i", clip, "-c", "copy", "-f", "flv", url])
    wait_until(lambda: count_durable_segments(other, STREAM) > 0)

    sides = [["lon"], ["cgk", "sin", "fra"]]
    cluster.apply_fault(type="partition", sides=sides)
    ControlClient(other["admin_url"]).call_operation("POST", f"/v1/streams/{STREAM}/stop")
    max_frame_count = (time.monotonic() - start_time) * FRAME_RATE + 1
    read_failure(publisher)
    assert ControlClient(ingest["admin_url"]).send_request("POST", "/v1/streams/a/stop")[0] == 503
    cluster.apply_fault(type="heal", sides=sides)

    replay_url = cluster.get_replay_url("sin", STREAM)
    wait_until(lambda: read_metrics(ingest["admin_url"])["session_requests"] == 0)
    wait_until(lambda: b"#EXT-X-ENDLIST" in fetch_url(replay_url)[1])
    assert FRAME_RATE < len(decode_track(replay_url, "v")) <= max_frame_count
    wait_until(lambda: read_metrics(ingest["admin_url"])["storage_spooled_segments"] == 0)
    assert read_metrics(ingest["admin_url"])["storage_recovered_recordings"] == 0


def test_commands_stop_a_stream_and_its_ban_survives_a_restart(
    launcher, start_client, clip, wait_until, tmp_path
):
    def run_command(*arguments):
        command = [relay.binary, *arguments, "--admin-url", relay.get_http_url("admin")]
        return subprocess.run(command, capture_output=True, text=True)

    (tmp_path / "webhook.key").write_text("k" * 32)
    with WebhookReceiver() as receiver:
        settings = [f"webhook.url={receiver.url}", f"webhook.secret_file={tmp_path}/webhook.key"]
        relay = launcher.launch_relay(tmp_path / "data", *(f"--set={s}" for s in settings))
        start_client(build_publish_commands(relay, clip, relay.create_token)["native"])
        wait_until(lambda: "h264/-" in run_command("streams", "list").stdout)
        output = run_command("streams", "stop", "native", "--ban-s", "600").stdout
        assert output.startswith("native is stopped, and banned until 20")
        wait_until(lambda: receiver.list_events("session.stopped"))
        assert len(wait_until(lambda: receiver.list_events("session.ended"))) == 1
    token = subprocess.check_output(
        [relay.binary, "token", "--state-dir", relay.directory, "--replay=a", "--token-id=7"]
    )
    assert run_command("revoke", "--token-id", "7").stdout == "revoked\n"
    relay.process.kill()
    relay.process.wait()

    relay = launcher.launch_relay(tmp_path / "data")
    replay_url = f"{relay.get_http_url()}/replay/a/index.m3u8?token={token.decode().strip()}"
    assert fetch_url(replay_url) == (403, b"the token has been revoked")
    command = build_publish_commands(relay, clip, relay.create_token)["native"]
    assert "banned the stream" in read_failure(start_client(command))
    assert json.loads(run_command("streams", "show-ban", "native", "--json").stdout)["banned_until"]
    assert run_command("streams", "unban", "native").stdout == "native is not banned\n"
    assert "ban_s must be" in run_command("streams", "stop", "native", "--ban-s=-1").stderr


def test_node_with_an_empty_disk_never_admits_a_revoked_token(deployment, wait_until):
    def create_url(user):
        claims = {"sub": "a", "scope": "replay", "uid": user, "exp": time.time() + 600}
        token = jwt.encode(claims, (deployment.directory / "token.key").read_text())
        address = deployment.get_address("c", LISTENERS["http"])
        return f"http://{address}/replay/a/index.m3u8?token={token}"

    def record_reply():
        with contextlib.suppress(OSError):
            replies.append(fetch_url(create_url("mallory")))
        return replies[-1:]

    deployment.write_topology({"europe": ["a", "b", "c"]})
    deployment.start_relays()
    valid_status = fetch_status(create_url("alice"))
    assert valid_status == 404
    client = ControlClient(deployment.get_admin_url("a"))
    client.call_operation("POST", "/v1/revocations", user_id="mallory")
    deployment.kill_relays(["c"])
    shutil.rmtree(deployment.get_data_directory("c"))

    replies = []
    for site in "ab":
        deployment.processes[site].send_signal(signal.SIGSTOP)
    deployment.launch_relays(["c"])
    wait_until(record_reply)
    for site in "ab":
        deployment.processes[site].send_signal(signal.SIGCONT)
    wait_until(lambda: record_reply() == [(403, b"the token has been revoked")])
    assert replies[0][0] == 503
    assert all(b"fetching the token revocations" in body for _, body in replies[:-1])
    wait_until(lambda: fetch_status(create_url("alice")) == valid_status)


def test_stop_reaches_an_edge_of_the_previous_release(
    start_cluster, start_client, clip, wait_until
):
    def is_healthy():
        try:
            return fetch_status(cluster.get_node("cgk")["admin_url"] + "/v1/openapi.json") == 200
        except OSError:
            return False

    cluster = start_cluster("small", "--upgrade-from", find_release())
    cluster.apply_fault(type="restart_node", site="cgk", node=0)
    wait_until(is_healthy)
    url = cluster.create_publish_url("lon", STREAM)
    publisher = start_client([*FFMPEG, "-re", "-i", clip, "-c", "copy", "-f", "flv", url])
    wait_until(lambda: count_durable_segments(cluster.get_node("fra"), STREAM) > 0)

    client = ControlClient(cluster.get_node("cgk")["admin_url"])
    streams = client.call_operation("GET", "/v1/streams")
    assert not streams["is_complete"] and "lon/0" in streams["unreachable_nodes"]
    status, reply = client.send_request("POST", f"/v1/streams/{STREAM}/stop", {"ban_s": 60})
    assert status == 503 and "release 0.4" in reply["error"]
    client.call_operation("POST", f"/v1/streams/{STREAM}/stop")
    read_failure(publisher)


@pytest.mark.parametrize(
    "algorithm, key_options",
    [
        ("EdDSA", "ED25519"),
        ("ES256", "EC -pkeyopt ec_paramgen_curve:P-256"),
        ("RS256", "RSA -pkeyopt rsa_keygen_bits:2048"),
    ],
)
def test_public_key_tokens_agree_with_a_jwt_library(start_relay, tmp_path, algorithm, key_options):
    private_path, public_path = create_key_pair(tmp_path, key_options)
    relay = start_relay(f'auth.token_public_key_files=["{public_path}"]')
    claims = {"sub": "a", "scope": "replay", "exp": time.time() + 600}
    library_token = jwt.encode(claims, private_path.read_text(), algorithm)
    command = [relay.binary, "token", "--private-key-file", private_path, "--replay=a"]
    own_token = subprocess.check_output([*command, "--user-id=é"], text=True).strip()
    assert jwt.decode(own_token, public_path.read_text(), [algorithm])["uid"] == "é"
    url = f"{relay.get_http_url()}/replay/a/index.m3u8?token="
    assert fetch_status(url + library_token) != 403 != fetch_status(url + own_token)
    assert fetch_status(url + library_token[:-8]) == 403


def create_key_pair(directory, key_options):
    private_path, public_path = directory / "private.pem", directory / "public.pem"
    command = ["openssl", "genpkey", "-quiet", "-algorithm", *key_options.split()]
    subprocess.check_call([*command, "-out", private_path])
    subprocess.check_call(["openssl", "pkey", "-in", private_path, "-pubout", "-out", public_path])
    return private_path, public_path


def test_revocation_ends_every_client_of_a_user_and_no_other(
    start_relay, start_client, publish_stream, browser, clip, wait_until, tmp_path
):
    def create_token(stream, user="mallory", scope="publish", age_s=10):
        claims = {"sub": stream, "scope": scope, "uid": user, "iat": time.time() - age_s}
        return jwt.encode(claims | {"exp": time.time() + 600}, private_path.read_text(), "EdDSA")

    def count_clients():
        metrics = read_metrics(client.admin_url).items()
        kinds = ("edge_publishers", "edge_viewers")
        return [sum(v for name, v in metrics if name.partition("{")[0] == kind) for kind in kinds]

    private_path, public_path = create_key_pair(tmp_path, "ED25519")
    relay = start_relay(
        f'auth.token_public_key_files=["{public_path}"]', "auth.anonymous_play=false",
        "srt.listen=127.0.0.1:0", "webrtc.listen=127.0.0.1:0",
    )
    client = ControlClient(relay.get_http_url("admin"))
    rtmp_url = f"rtmp://{relay.get_address('RTMP')}/live/{STREAM}?token="
    page_url = f"{relay.get_http_url()}/live/{STREAM}"
    token = create_token("europe.*", scope="play")
    publish_stream(rtmp_url + create_token(STREAM, "alice"))
    start_client(["curl", "-s", f"{page_url}.flv?token={create_token(STREAM, 'alice', 'play')}"])
    commands = build_publish_commands(relay, clip, create_token) | {
        "watch": [relay.binary, "watch", STREAM, "--token", token]
        + ["--edge", relay.get_address("native")],
        "flv": ["curl", "-s", f"{page_url}.flv?token={token}"],
        "play": [*FFMPEG, "-i", rtmp_url + token, "-f", "null", "-"],
    }
    processes = {name: start_client(command) for name, command in commands.items()}
    pages = [
        open_window(browser, f"{page_url}?token={token}&transport={transport}")
        for transport in ("websocket", "whep")
    ]
    for read_page in pages:
        wait_until(lambda: read_page() == "LIVE")
    pages.append(start_camera(browser, relay, create_token("whip")))
    wait_until(lambda: count_clients() == [5, 6] and len(list_live_names(client)) == 5)

    assert client.call_operation("POST", "/v1/revocations", user_id="mallory")["issued_before"]
    for name, process in processes.items():
        errors = process.communicate(timeout=20)[1].decode()
        assert name not in ("native", "watch") or "has been revoked" in errors
    for read_page in pages:
        wait_until(lambda: "has been revoked" in read_page())
    wait_until(lambda: count_clients() == [1, 1] and list_live_names(client) == [STREAM])
    assert fetch_status(f"{page_url}.flv?token={token}") == 403

    commands = build_publish_commands(relay, clip, lambda name: create_token(name, age_s=-1))
    start_client(commands["native"])
    wait_until(lambda: list_live_names(client) == [STREAM, "native"])
    for body in ({}, {"user_id": "a", "token_id": "b"}):
        assert client.send_request("POST", "/v1/revocations", body)[1]["field"] == "user_id"
