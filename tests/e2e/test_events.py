"""The event list and the webhooks, with real relays and publishers."""

import json
import shutil
import subprocess
import time

import jsonschema
import jwt
import pytest
from control_client import DOCUMENT, ControlClient
from media_tools import FFMPEG
from restartable_deployment import LISTENERS, encode_short_clip
from webhook_receiver import WebhookReceiver

pytest_plugins = ["relay_launcher", "restartable_deployment"]

STREAM = "east.show"
LIFECYCLE = ["broadcast.started", "broadcast.ended", "recording.completed"]


@pytest.fixture
def receiver():
    with WebhookReceiver() as instance:
        yield instance


def create_settings(receiver, directory, *patterns):
    (directory / "webhook.key").write_text("k" * 32)
    return [
        f"webhook.url={receiver.url}",
        f"webhook.secret_file={directory / 'webhook.key'}",
        f"webhook.events={json.dumps(patterns)}",
    ]


def list_posted_events(receiver):
    """Return the first event of each id. Each request has the documented form."""
    events = {}
    for _, body in list(receiver.requests):
        batch = json.loads(body)
        schema = {"$ref": "#/components/schemas/WebhookBatch", "components": DOCUMENT["components"]}
        jsonschema.validate(batch, schema)
        for event in batch["events"]:
            events.setdefault(event["id"], event)
    return list(events.values())


def list_types(events):
    return [event["type"] for event in events]


def test_events_outlast_a_backend_outage_and_the_loss_of_their_sites(
    deployment, receiver, wait_until, tmp_path
):
    def read_page(site, cursor=""):
        client = ControlClient(deployment.get_admin_url(site))
        return client.call_operation("GET", f"/v1/events?after={cursor}")

    settings = create_settings(receiver, tmp_path, "broadcast.*", "recording.completed")
    receiver.failure_count = 10**6
    deployment.write_topology({"east": ["a", "b", "c"], "west": ["d"]})
    deployment.start_relays(settings=settings)
    cursor = read_page("a")["next_cursor"]
    clip = encode_short_clip(tmp_path / "clip.flv", 3)
    generation = deployment.publish_clip("a", [STREAM], clip)[STREAM]
    wait_until(lambda: list_types(read_page("d")["events"]) == LIFECYCLE)

    deployment.kill_relays(["b"])
    shutil.rmtree(deployment.get_data_directory("b"))
    deployment.start_relays(["b"], settings)
    deployment.kill_relays(["a"])
    receiver.failure_count = 0
    wait_until(lambda: list_types(list_posted_events(receiver)) == LIFECYCLE)
    events = read_page("b", cursor)["events"]
    assert [event["id"] for event in events] == [e["id"] for e in list_posted_events(receiver)]
    assert {(event["stream"], event["epoch"]["generation"]) for event in events} == {
        (STREAM, generation)
    }
    assert events[0]["time"] == pytest.approx(time.time(), abs=60)
    assert events[1]["reason"] == "finished"
    assert (events[2]["segment_count"], round(events[2]["duration_s"])) == (2, 3)
    assert receiver.is_last_request_signed_with(b"k" * 32)


def test_broadcast_has_one_start_and_end_through_a_failover_and_a_dead_edge(
    deployment, receiver, start_process, wait_until, tmp_path
):
    def list_session_starts():
        return receiver.list_events("session.started")

    def list_lifecycle():
        return [t for t in list_types(list_posted_events(receiver)) if t != "session.started"]

    deployment.write_topology({"east": list("abcde")})
    patterns = ("broadcast.*", "recording.*", "session.started")
    deployment.start_relays(settings=create_settings(receiver, tmp_path, *patterns))
    edges = [f"--edge={deployment.get_address(site, LISTENERS['native'])}" for site in "ab"]
    publisher = start_process(
        [deployment.binary, "publish", STREAM, encode_short_clip(tmp_path / "clip.flv", 60), *edges]
        + ["--token", deployment.create_token(STREAM, "publish").decode()]
    )
    for count in (1, 2):
        wait_until(lambda: len(list_session_starts()) == count)
        sender = next(
            json.loads(body)["node"][0]
            for _, body in reversed(receiver.requests)
            if b"session.started" in body
        )
        wait_until(lambda: deployment.read_metrics(sender)["storage_stored_segments"] > count)
        if count == 2:
            publisher.kill()
        deployment.kill_relays([sender])
    wait_until(lambda: list_lifecycle() == LIFECYCLE[:2], 30)


def test_node_posts_its_own_events_after_a_crash(
    launcher, receiver, publish_stream, wait_until, tmp_path
):
    def run_command(*arguments):
        command = [relay.binary, "events", *arguments, "--admin-url", relay.get_http_url("admin")]
        return subprocess.run(command, capture_output=True, text=True)

    options = [f"--set={setting}" for setting in create_settings(receiver, tmp_path, "*")]
    receiver.failure_count = 10**6
    relay = launcher.launch_relay(tmp_path / "data", *options)
    client = ControlClient(relay.get_http_url("admin"))
    publish_stream(relay.create_publish_url(STREAM))
    wait_until(lambda: "broadcast.started" in run_command().stdout)
    cursor_option = run_command().stderr.split()[-1]
    client.call_operation("POST", f"/v1/streams/{STREAM}/stop")
    wait_until(lambda: "broadcast.ended" in run_command().stdout)
    relay.process.kill()
    relay.process.wait()

    receiver.failure_count = 0
    relay = launcher.launch_relay(tmp_path / "data", *options)
    wait_until(lambda: receiver.list_events("broadcast.ended"))
    wait_until(lambda: receiver.list_events("session.started"))
    event = json.loads(run_command(cursor_option).stdout.splitlines()[0])
    assert (event["type"], event["reason"]) == ("broadcast.ended", "stopped")
    assert "after must be the next_cursor" in run_command("--after=now").stderr


def test_each_view_gets_a_record(
    start_relay, receiver, publish_stream, start_process, browser, wait_until, tmp_path
):
    def create_token(user, key=None):
        claims = {"sub": STREAM, "scope": "play", "uid": user, "exp": time.time() + 600}
        return jwt.encode(claims, key or (tmp_path / "token.key").read_text().strip())

    def list_views():
        views = [event["view"] for event in list_posted_events(receiver)]
        return {(view["user_id"], view["transport"]) for view in views}

    relay = start_relay("webrtc.listen=127.0.0.1:0", *create_settings(receiver, tmp_path, "view.*"))
    publish_stream(relay.create_publish_url(STREAM))
    page_url = f"{relay.get_http_url()}/live/{STREAM}"
    browser.get(f"{page_url}?transport=whep&token={create_token('é')}")
    rtmp_url = f"rtmp://{relay.get_address('RTMP')}/live/{STREAM}?token={create_token(7)}"
    subprocess.run([*FFMPEG, "-i", rtmp_url, "-t", "1", "-f", "null", "-"], check=True, timeout=60)
    watch = [relay.binary, "watch", STREAM, "--edge", relay.get_address("native")]
    for command in (
        ["curl", "-s", f"{page_url}.flv?token={create_token('forged', 'x' * 32)}"],
        [*watch, "--token", create_token("carol")],
    ):
        subprocess.run(["timeout", "3", *command], stdout=subprocess.DEVNULL)
    browser.get("about:blank")
    expected = {("é", "whep"), ("7", "rtmp"), (None, "http_flv"), ("carol", "native_udp")}
    wait_until(lambda: list_views() >= expected, 60)
    for event in list_posted_events(receiver):
        view = event["view"]
        if (view["user_id"], view["transport"]) in expected:
            assert view["frame_count"] > 0 and event["epoch"]["generation"] == 1
            assert view["started_at"] + view["join_ms"] / 1000 <= event["time"] <= time.time()
