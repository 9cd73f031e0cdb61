"""The directory's footprint, edge selection and the operator interfaces, on real relays."""

import hashlib
import hmac
import http.server
import json
import os
import pathlib
import re
import signal
import subprocess
import threading
import urllib.request

import pytest
from http_tools import fetch_json, fetch_status


def test_stream_state_stays_on_the_watch_path(
    zephyr_binary, start_cluster, publish_stream, wait_until
):
    cluster = start_cluster("steady")
    stream = "europe.footprint"
    publish_stream(cluster.create_publish_url("lon", stream))

    def list_holders():
        documents = {
            node["site"]: fetch_json(f"{node['admin_url']}/v1/streams/{stream}")
            for node in cluster.list_nodes()
        }
        return {site: document for site, document in documents.items() if document}

    registrars = {"fra", "lon", "mad"}
    with urllib.request.urlopen(
        f"{cluster.get_node('gru')['http_url']}/live/{stream}.flv", timeout=30
    ) as viewer:
        assert len(viewer.read(10_000)) == 10_000
        holders = list_holders()
        assert registrars | {"gru"} <= set(holders) <= registrars | {"gru", "nyc"}
        assert holders["gru"]["watches"]["site"]["record"]["ingest_node"] == "lon/0"
        if "nyc" in holders:
            assert holders["nyc"]["watches"]["site"]["record"]["ingest_node"] is None

        def run_inspection(*arguments):
            admin_url = cluster.get_node("cgk")["admin_url"]
            return subprocess.check_output(
                [zephyr_binary, *arguments, "--admin-url", admin_url], text=True
            )

        trace = json.loads(run_inspection("trace", stream, "--json"))
        assert (trace["hops"][0]["from"], trace["hops"][-1]["to"]) == ("lon", "gru")
        assert trace["deliveries"]["gru"]["frames"] > 0
        assert f"{stream} is live at lon/0" in run_inspection("trace", stream)
        assert re.search(r"^gru .* cgk > .*gru$", run_inspection("routes"), re.MULTILINE)
        assert re.search(r"^sin > fra ", run_inspection("status"), re.MULTILINE)

    wait_until(
        lambda: all(set(document) <= {"registrar", "hops"} for document in list_holders().values()),
        description="every watch is released",
    )
    assert set(list_holders()) == registrars


def test_edge_selection_omits_dead_and_cut_off_nodes(start_cluster, wait_until):
    cluster = start_cluster("small")

    def list_sites():
        url = f"{cluster.get_node('sin')['http_url']}/v1/edges?latitude=51.5&longitude=0"
        return [edge["site"] for edge in fetch_json(url)["edges"]]

    wait_until(lambda: set(list_sites()[:2]) == {"lon", "fra"} and len(list_sites()) == 4)
    cluster.apply_fault(type="partition", sides=[["lon"], ["cgk", "sin", "fra"]])
    wait_until(lambda: list_sites() == ["fra", "sin", "cgk"])
    cluster.apply_fault(type="heal", sides=[["lon"], ["cgk", "sin", "fra"]])
    cluster.apply_fault(type="kill_site", site="fra")
    wait_until(lambda: list_sites() == ["lon", "sin", "cgk"])
    log_path = pathlib.Path(cluster.get_node("sin")["directory"]) / "relay.log"
    wait_until(lambda: "the link to fra is down" in log_path.read_text())


@pytest.fixture
def webhook_receiver():
    """Yield the URL and the list of (signature header, body) that it has received."""
    requests = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            requests.append((self.headers["Zephyr-Signature"], body))
            self.send_response(204)
            self.end_headers()

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/", requests
        server.shutdown()


def test_initialized_relay_reloads_and_reports_sessions(
    start_relay, publish_stream, wait_until, webhook_receiver, tmp_path
):
    webhook_url, requests = webhook_receiver
    relay = start_relay(f"webhook.url={webhook_url}", f"webhook.secret_file={tmp_path}/token.key")
    config_path = tmp_path / "relay.toml"
    publish_url = relay.create_publish_url("show")

    def list_events():
        events = [event for _, body in requests for event in json.loads(body)["events"]]
        return sorted((event["epoch"]["generation"], event["type"]) for event in events)

    first = publish_stream(publish_url)
    wait_until(lambda: list_events() == [(1, "session.started")])

    valid_text = config_path.read_text()
    for text, message in (("[edge]\nworker = 1", "edge.worker is an unknown"), ("", "reloaded")):
        config_path.write_text(valid_text + text)
        relay.process.send_signal(signal.SIGHUP)
        wait_until(lambda: message in relay.read_log())
    assert first.poll() is None

    publish_stream(publish_url)
    expected = [(1, "session.started"), (1, "session.superseded"), (2, "session.started")]
    wait_until(lambda: list_events() == expected)
    secret = (tmp_path / "token.key").read_bytes().strip()
    for header, body in requests:
        time_s, signature = re.fullmatch(r"t=(\d+),sha256=(\w+)", header).groups()
        signed = time_s.encode() + b"." + body
        assert signature == hmac.new(secret, signed, hashlib.sha256).hexdigest()

    relay.process.terminate()
    assert relay.process.wait(timeout=30) == 0
    assert publish_url.partition("token=")[2] not in relay.read_log()


def test_token_key_rotates_without_restart(start_relay, publish_stream, wait_until, tmp_path):
    relay = start_relay()
    (tmp_path / "next.key").write_text("n" * 32)

    def create_token(key_name):
        command = [relay.binary, "token", "--key-file", tmp_path / key_name, "--replay", "show"]
        return subprocess.check_output(command, text=True).strip()

    def list_valid_keys():
        url = f"{relay.get_http_url()}/replay/show/index.m3u8?token="
        names = ("token.key", "next.key")
        return [name for name in names if fetch_status(url + create_token(name)) != 403]

    publisher = publish_stream(relay.create_publish_url("show"))
    wait_until(lambda: fetch_json(f"{relay.get_http_url('admin')}/v1/streams/show"))
    for names in (["token.key"], ["token.key", "next.key"], ["next.key"]):
        (tmp_path / "relay.toml").write_text(
            'node.secret_file = "cluster.secret"\n'
            f"auth = {{anonymous_play = false, token_key_files = {json.dumps(names)}}}\n"
        )
        relay.process.send_signal(signal.SIGHUP)
        wait_until(lambda: list_valid_keys() == names, description=f"the valid keys are {names}")
    assert publisher.poll() is None


def test_reload_on_a_hung_disk_leaves_the_admin_api_running(start_relay, wait_until, tmp_path):
    relay = start_relay()
    admin_url = relay.get_http_url("admin")
    # Opening a FIFO without a reader blocks like a write to a hung disk.
    os.mkfifo(tmp_path / f"data/token-key-source.{relay.process.pid}.tmp")
    relay.process.send_signal(signal.SIGHUP)

    def is_write_blocked():
        tasks = pathlib.Path(f"/proc/{relay.process.pid}/task").iterdir()
        return {(task / "wchan").read_text() for task in tasks} & {"wait_for_partner", "fifo_open"}

    wait_until(is_write_blocked)
    with urllib.request.urlopen(f"{admin_url}/metrics", timeout=10) as response:
        assert response.status == 200


def test_relay_requests_huge_pages_for_its_heap(start_cluster):
    if not pathlib.Path("/sys/kernel/mm/transparent_hugepage").exists():
        pytest.skip("the kernel has no transparent huge pages")
    process_directory = pathlib.Path("/proc", str(start_cluster("small").list_nodes()[0]["pid"]))
    assert b"MIMALLOC" not in (process_directory / "environ").read_bytes()
    assert re.search(r"^VmFlags:.* hg", (process_directory / "smaps").read_text(), re.MULTILINE)
