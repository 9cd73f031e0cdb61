"""The end of a broadcast whose ingest relay is killed."""

import time

import pytest
from http_tools import fetch_json
from site_deployment import SiteDeployment, find_free_backbone_address, format_topology
from webhook_receiver import WebhookReceiver

pytest_plugins = ["relay_launcher"]

STREAM = "asia.show"
ORPHAN_TIMEOUT_S = 10


def read_registrar_state(relay):
    stream = fetch_json(f"{relay.get_http_url('admin')}/v1/streams/{STREAM}")
    return stream and stream.get("registrar", {}).get("state")


@pytest.fixture
def receiver():
    with WebhookReceiver() as instance:
        yield instance


def test_survivors_end_the_broadcast_and_post_one_event(
    launcher, receiver, publish_stream, wait_until, tmp_path
):
    deployment = SiteDeployment(launcher, tmp_path)
    sites = {name: ("asia", [find_free_backbone_address()]) for name in ("sin", "cgk", "kul")}
    deployment.write_topology(
        format_topology(sites, [("sin", "cgk"), ("sin", "kul"), ("cgk", "kul")])
    )
    webhook = [f"webhook.url={receiver.url}", f"webhook.secret_file={tmp_path}/token.key"]
    ingest, *survivors = [deployment.start_node(name, *webhook) for name in sites]
    deployment.wait_until_connected()
    publish_stream(ingest.create_publish_url(STREAM))
    [start_event] = wait_until(lambda: receiver.list_events("session.started"))
    wait_until(lambda: all(read_registrar_state(relay) == "live" for relay in survivors))

    kill_time = time.monotonic()
    ingest.process.kill()
    wait_until(lambda: all(read_registrar_state(relay) == "ended" for relay in survivors))
    assert time.monotonic() - kill_time >= ORPHAN_TIMEOUT_S
    wait_until(lambda: receiver.list_events("session.ended"))

    restarted = deployment.start_node("sin", *webhook)
    deployment.wait_until_connected()
    assert read_registrar_state(restarted) == "ended"
    [end_event] = receiver.list_events("session.ended")
    assert (end_event["stream"], end_event["epoch"]) == (STREAM, start_event["epoch"])
