"""Workloads for `make test-thread`, which fails on any report of ThreadSanitizer.

An instrumented relay is about ten times slower and misses deadlines, so these tests assert only
that their code paths ran and that no relay crashed.
"""

import concurrent.futures
import contextlib
import functools
import http.client
import json
import os
import pathlib
import signal
import subprocess
import threading
import time

import pytest
from http_tools import count_durable_segments, fetch_url, read_metrics
from media_tools import FFMPEG, encode_clip, encode_file
from scenario_tools import write_small_scenario
from test_tls import write_certificate
from test_webrtc import INBOUND_VIDEO, PeerPage
from webhook_receiver import WebhookReceiver

# Only ends a test that hangs.
TIMEOUT_S = 300
STREAM = "europe.show"
ADMIN_PATHS = ["/metrics", "/v1/network", "/v1/stream-statistics"] + [
    f"/v1/streams/{STREAM}{resource}" for resource in ("", "/trace", "/segments")
]
SHARD_SETTINGS = ["--set=backbone.threads=4", "--set=edge.workers=3"]
DEDICATED_SETTINGS = ["--set=backbone.dedicated_threads=true", "--set=backbone.lane_mbps=0.1"]


@pytest.fixture
def wait_until(wait_until):
    return functools.partial(wait_until, timeout_s=TIMEOUT_S)


@pytest.fixture
def repeat_in_background():
    """repeat_in_background(action) calls action() on another thread until the test ends."""
    stop_event = threading.Event()

    def repeat_action(action):
        while not stop_event.wait(0.2):
            action()

    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = []
        yield lambda action: futures.append(executor.submit(repeat_action, action))
        stop_event.set()
        for future in futures:
            future.result()


@pytest.fixture
def webhook_settings(tmp_path):
    (tmp_path / "webhook-secret").write_text("s" * 32)
    with WebhookReceiver() as receiver:
        yield [
            f"--set=webhook.url={receiver.url}",
            f"--set=webhook.secret_file={tmp_path}/webhook-secret",
        ]
        assert receiver.requests


def scrape_and_reload_nodes(state_directory):
    """Skip the nodes that are down. A node that has answered has installed its signal handlers."""
    with contextlib.suppress(FileNotFoundError):
        for node in json.loads((state_directory / "cluster.json").read_text())["nodes"]:
            with contextlib.suppress(OSError, http.client.HTTPException):
                for path in ADMIN_PATHS:
                    fetch_url(node["admin_url"] + path)
                fetch_url(node["http_url"] + "/v1/edges")
                os.kill(node["pid"], signal.SIGHUP)


def stop_nodes(cluster, wait_until):
    """Stop the relays with SIGTERM, while their clients are connected."""
    nodes = cluster.list_nodes()
    for node in nodes:
        os.kill(node["pid"], signal.SIGTERM)
    for node in nodes:
        wait_until(lambda: not os.path.exists(f"/proc/{node['pid']}"))
        log = pathlib.Path(node["directory"], "relay.log").read_text()
        assert "configuration reloaded" in log
        assert "relay stopped" in log


@pytest.mark.parametrize("uses_tls", [False, True])
def test_threads_and_lanes_under_faults(
    zephyr_binary, repeat_in_background, webhook_settings, tmp_path, uses_tls
):
    events = [
        'at_s = 5\ntype = "fail_link"\nsites = ["sin", "fra"]',
        'at_s = 8\ntype = "pause_site"\nsite = "cgk"\nduration_s = 1.5',
        'at_s = 10\ntype = "stall_viewers"\ngroup = "live"\ncount = 3\nduration_s = 3',
        'at_s = 12\ntype = "switch_publisher"\ngroup = "live"\nold_session = "sending"',
        'at_s = 14\ntype = "restore_link"\nsites = ["sin", "fra"]',
        'at_s = 16\ntype = "restart_site"\nsite = "lon"\ndisk = "empty"',
        'at_s = 20\ntype = "restart_node"\nsite = "sin"\nnode = 1\ngraceful = true',
        'at_s = 24\ntype = "replay"\ngroup = "live"',
        'at_s = 27\ntype = "restart_node"\nsite = "fra"\nnode = 0\ngraceful = true',
    ]
    path = write_small_scenario(tmp_path, 35, events, "mean_watch_s = 3.0\n")
    path.write_text(path.read_text().replace('\nname = "sin"\n', '\nname = "sin"\nnodes = 3\n'))
    state_directory = tmp_path / "state"
    options = ["--state-dir", state_directory, *SHARD_SETTINGS, *DEDICATED_SETTINGS]
    if uses_tls:
        write_certificate(tmp_path / "tls.pem")
        options += ["--connection-per-client", "--tls-certificate", tmp_path / "tls.pem"]
    options += ["--report", tmp_path / "report.json", *webhook_settings]
    repeat_in_background(lambda: scrape_and_reload_nodes(state_directory))

    subprocess.run([zephyr_binary, "run", path, *options], timeout=TIMEOUT_S)

    report = json.loads((tmp_path / "report.json").read_text())
    assert report["relay_crashes"] == []
    assert report["frames"]["expected"] > 0
    assert report["segments"]["replayed"] > 0
    assert 'lane="1"' in (state_directory / "sin-0/metrics.txt").read_text()
    assert "configuration reloaded" in (state_directory / "sin-0/relay.log").read_text()


class LoopedStreams:
    """Streams that repeat `clip` at sin, each with a viewer at every entry of `viewer_sites`."""

    def __init__(self, cluster, start_process, clip, viewer_sites):
        self.cluster = cluster
        self.start_process = start_process
        self.clip = clip
        self.viewer_nodes = [cluster.get_node(site) for site in viewer_sites]
        self.processes = []

    def add_stream(self, max_stream_count):
        process_count = sum(process.poll() is None for process in self.processes)
        if process_count >= max_stream_count * (len(self.viewer_nodes) + 1):
            return
        stream = f"load-{len(self.processes)}"
        command = FFMPEG + ["-v", "quiet", "-re", "-stream_loop", "-1", "-i", self.clip]
        command += ["-c", "copy", "-f", "flv", self.cluster.create_publish_url("sin", stream)]
        self.processes.append(self.start_process(command))
        for node in self.viewer_nodes:
            command = ["curl", "--silent", f"{node['http_url']}/live/{stream}.flv"]
            self.processes.append(self.start_process(command, stdout=subprocess.DEVNULL))

    def stop_streams(self):
        for process in self.processes:
            process.kill()


def test_thread_count_rises_and_falls(
    start_cluster, start_process, repeat_in_background, wait_until, tmp_path
):
    clip = encode_file(
        tmp_path / "clip.flv",
        "-f lavfi -i testsrc2=size=640x360:rate=30,noise=alls=60:allf=t -t 2"
        " -c:v libx264 -preset ultrafast -g 30 -b:v 20M",
    )
    cluster = start_cluster("small", *SHARD_SETTINGS, "--set=backbone.lane_mbps=10")
    repeat_in_background(lambda: scrape_and_reload_nodes(cluster.state_directory))
    streams = LoopedStreams(cluster, start_process, clip, ["sin", "cgk", "fra", "lon"])

    def get_thread_count():
        return read_metrics(cluster.get_node("sin")["admin_url"])["backbone_threads"]

    def raise_thread_count():
        streams.add_stream(max_stream_count=16)
        return get_thread_count() > 0

    for _ in range(3):
        wait_until(raise_thread_count, description="the shards get threads")
        cluster.apply_fault(type="pause_site", site="fra", duration_s=1)
        streams.stop_streams()
        wait_until(lambda: get_thread_count() == 0, description="the shards have no threads")
    wait_until(raise_thread_count, description="the shards get threads")
    stop_nodes(cluster, wait_until)


def test_message_rate_rises_and_falls(
    start_cluster, start_process, repeat_in_background, wait_until, tmp_path
):
    """Moves the workers to the control thread and back, if the relay stays under 70% of a core.

    That depends on the machine. `ConnectionTest` makes the same transitions on any.
    """
    clip = encode_file(
        tmp_path / "clip.flv",
        "-f lavfi -i testsrc2=size=32x32:rate=500 -t 2 -c:v libx264 -preset ultrafast -g 500",
    )
    cluster = start_cluster("small", "--set=backbone.threads=1", "--set=edge.workers=3")
    repeat_in_background(lambda: scrape_and_reload_nodes(cluster.state_directory))
    streams = LoopedStreams(cluster, start_process, clip, ["sin"] * 6)

    def read_metric(name):
        return read_metrics(cluster.get_node("sin")["admin_url"])[name]

    def deliver_frames():
        streams.add_stream(max_stream_count=1)
        return read_metric("edge_delivered_frames_total")

    for _ in range(4):
        streams.stop_streams()
        wait_until(lambda: read_metric("edge_viewers") == 0)
        time.sleep(1)  # The mode changes after 0.5 s.
        expected_count = read_metric("edge_delivered_frames_total") + 10_000
        wait_until(lambda: deliver_frames() > expected_count)
    inline_iteration_count = read_metric("edge_inline_iterations_total")
    stop_nodes(cluster, wait_until)
    if inline_iteration_count == 0:
        pytest.skip("inconclusive: the workers never moved to the control thread")


def test_clients_of_every_protocol(
    webhook_settings, start_cluster, repeat_in_background, browser, wait_until, tmp_path
):
    clip = encode_clip(tmp_path / "clip.flv", "testsrc2", "160x90", 4)
    cluster = start_cluster("small", *SHARD_SETTINGS, *DEDICATED_SETTINGS, *webhook_settings)
    repeat_in_background(lambda: scrape_and_reload_nodes(cluster.state_directory))
    ingest_node, edge_node = cluster.get_node("sin"), cluster.get_node("lon")

    def run_client(command):
        with contextlib.suppress(subprocess.TimeoutExpired):
            return subprocess.run(command, timeout=20).returncode == 0

    def play_url(url):
        return run_client(FFMPEG + ["-i", url, "-t", "1", "-c", "copy", "-f", "null", "-"])

    def keep_publishing(*output_options):
        command = FFMPEG + ["-re", "-stream_loop", "2", "-i", clip, "-c", "copy", *output_options]
        repeat_in_background(lambda: run_client(command))

    keep_publishing("-f", "flv", cluster.create_publish_url("sin", "rtmp-show"))
    stream_id = f"#!::r=live/srt-show,m=publish,token={cluster.create_token('srt-show')}"
    keep_publishing("-f", "mpegts", "-srt_streamid", stream_id, ingest_node["srt_url"])
    page = PeerPage(browser, ingest_node["http_url"] + "/v1/edges", wait_until)
    token = cluster.create_token(STREAM)
    wait_until(lambda: page.publish_stream("host", ingest_node["http_url"], token)["status"] == 201)

    for node in (ingest_node, edge_node):
        for stream in ("rtmp-show", "srt-show"):
            wait_until(lambda: play_url(f"{node['rtmp_url']}/live/{stream}"))
            wait_until(lambda: play_url(f"{node['http_url']}/live/{stream}.flv"))
            wait_until(lambda: count_durable_segments(node, stream) > 0)
            wait_until(lambda: play_url(cluster.get_replay_url(node["site"], stream)))
        for index in range(3):
            name = f"{node['site']}-{index}"
            wait_until(lambda: page.play_stream(name, node["http_url"])["status"] == 201)
            page.wait_for_increase(name, INBOUND_VIDEO, "packetsReceived", 20)
    stop_nodes(cluster, wait_until)
