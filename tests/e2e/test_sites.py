"""Sites of several real relays: node faults, slow nodes, topology changes and edge selection."""

import collections
import contextlib
import copy
import json
import os
import pathlib
import signal
import threading
import time
import tomllib

import pytest
from background_viewer import BackgroundViewer
from http_tools import fetch_json, fetch_status, read_metrics
from media_tools import FFMPEG, FRAME_RATE, FlvViewer, encode_file
from native_client import NativeClient, native

# Streams enter at src/0, cross hub and leave at dst/0; alt is a slower transit. hub is too far from
# the other sites to hold a registrar, so it can be removed.
SCENARIO = """
duration_s = 1
sites = [
  {name = "src", region = "r", latitude = 0, longitude = 0, nodes = 2},
  {name = "dst", region = "r", latitude = 0, longitude = 20, nodes = 3},
  {name = "alt", region = "r", latitude = 0, longitude = 10},
  {name = "hub", region = "r", latitude = 70, longitude = 10, nodes = 3},
]
links = [
  {sites = ["src", "hub"], delay_ms = 10, capacity_mbps = 1000},
  {sites = ["hub", "dst"], delay_ms = 10, capacity_mbps = 1000},
  {sites = ["src", "alt"], delay_ms = 30, capacity_mbps = 1000},
  {sites = ["alt", "dst"], delay_ms = 30, capacity_mbps = 1000},
]
"""
STREAMS = [f"r.show-{index}" for index in range(12)]
STREAM_KBPS = 800


@pytest.fixture
def start_sites(start_cluster, tmp_path):
    """start_sites(*up_arguments) returns the Cluster of SCENARIO."""
    path = tmp_path / "sites.toml"
    path.write_text(SCENARIO)
    return lambda *arguments: start_cluster(path, "--set=edge.workers=1", *arguments)


class Audience:
    """One viewer at dst/0 for each of STREAMS."""

    def __init__(self, cluster, wait_until):
        self.cluster = cluster
        self.wait_until = wait_until
        self.viewers = [BackgroundViewer(cluster, "dst", stream) for stream in STREAMS]

    def watch_one_second(self):
        targets = {viewer: len(viewer.arrival_times_s) + FRAME_RATE for viewer in self.viewers}
        self.wait_until(
            lambda: all(len(viewer.arrival_times_s) >= count for viewer, count in targets.items()),
            description=f"every viewer receives {FRAME_RATE} more frames",
        )

    def is_receiving_media(self, site, index):
        """Return whether the node receives more than half a stream's bytes in one second."""

        def count_received_bytes():
            metrics = read_metrics(self.cluster.get_node(site, index)["admin_url"])
            return sum(metrics[key] for key in metrics if key.startswith("channel_received_bytes"))

        initial_count = count_received_bytes()
        self.watch_one_second()
        return count_received_bytes() - initial_count > STREAM_KBPS * 1000 / 8 / 2

    def wait_for_traffic(self, site, index, is_expected=True):
        self.wait_until(
            lambda: self.is_receiving_media(site, index) == is_expected,
            description=f"{site}/{index} {'receives' if is_expected else 'receives no'} media",
        )

    def assert_promises_held(self):
        missing_count = sum(viewer.count_missing_frames() for viewer in self.viewers)
        frame_count = sum(len(viewer.arrival_times_s) for viewer in self.viewers)
        max_stall_ms = max(viewer.get_max_stall_ms() for viewer in self.viewers)
        print(f"{missing_count} of {frame_count} frames missing; stall {max_stall_ms:.0f} ms")
        assert missing_count <= 0.01 * frame_count
        assert max_stall_ms <= 1000


@pytest.fixture
def start_streams(start_process, wait_until, tmp_path):
    """start_streams(cluster) publishes STREAMS over RTMP and returns their Audience."""
    rate = f"{STREAM_KBPS}k"
    clip = encode_file(
        tmp_path / "clip.flv",
        f"-f lavfi -i testsrc2=size=160x90:rate={FRAME_RATE} -t 4 -c:v libx264 -bf 0"
        f" -g {FRAME_RATE} -b:v {rate} -maxrate {rate} -bufsize {rate} -x264-params nal-hrd=cbr",
    )

    def start(cluster):
        command = [*FFMPEG, "-v", "quiet", "-re", "-stream_loop", "-1", "-i", clip]
        for stream in STREAMS:
            command += ["-c", "copy", "-f", "flv", cluster.create_publish_url("src", stream)]
        audience = Audience(cluster, wait_until)
        start_process(command)
        audience.watch_one_second()
        return audience

    return start


def is_healthy(node):
    try:
        return fetch_status(f"{node['admin_url']}/healthz") == 200
    except OSError:
        return False


def list_edges(cluster, count=32):
    """Return the edges, such as "dst/0", that src/0 offers to a client at dst."""
    url = f"{cluster.get_node('src')['http_url']}/v1/edges?latitude=0&longitude=20&count={count}"
    return [f"{edge['site']}/{edge['index']}" for edge in fetch_json(url)["edges"]]


@pytest.mark.usefixtures("dedicated_cores")
def test_streams_survive_the_pause_loss_and_return_of_other_nodes(
    start_sites, start_streams, wait_until
):
    cluster = start_sites()
    audience = start_streams(cluster)
    # hub/0 is its site's advertiser.
    for site, index in (("hub", 0), ("dst", 2)):
        audience.wait_for_traffic(site, index)
        cluster.apply_fault(type="pause_node", site=site, node=index, duration_s=1.5)
        audience.wait_for_traffic(site, index)
        cluster.apply_fault(type="kill_node", site=site, node=index)
        wait_until(lambda: f"{site}/{index}" not in list_edges(cluster))
        audience.watch_one_second()
        cluster.apply_fault(type="restart_node", site=site, node=index, disk="empty")
        wait_until(lambda: f"{site}/{index}" in list_edges(cluster))
        audience.wait_for_traffic(site, index)
    audience.assert_promises_held()


@contextlib.contextmanager
def pause_repeatedly(process_id, pause_s=0.1):
    """Stop the process for half of the time, in pauses that are too short to count as failures."""
    is_finished = threading.Event()

    def send_signals():
        while not is_finished.wait(pause_s):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(pause_s)
            os.kill(process_id, signal.SIGCONT)

    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


@pytest.mark.usefixtures("dedicated_cores")
def test_slow_node_gets_no_streams_or_clients_until_it_recovers(
    start_sites, start_streams, wait_until
):
    cluster = start_sites()
    audience = start_streams(cluster)
    audience.wait_for_traffic("dst", 1)
    with pause_repeatedly(cluster.get_node("dst", 1)["pid"]):
        audience.wait_for_traffic("dst", 1, is_expected=False)
        sites = fetch_json(f"{cluster.get_node('src')['admin_url']}/v1/network")["sites"]
        status = next(site for site in sites if site["name"] == "dst")["nodes"][1]
        assert status["alive"] and status["slow"]
        assert "dst/1" not in list_edges(cluster)
    wait_until(lambda: "dst/1" in list_edges(cluster), timeout_s=90)
    audience.wait_for_traffic("dst", 1)
    audience.assert_promises_held()


def format_toml_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml_value(value[key])}" for key in value) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


class TopologyFiles:
    """Rewrites the cluster's topology files, one per site, as parts of the original topology."""

    def __init__(self, cluster):
        paths = cluster.state_directory.glob("topology-*.toml")
        self.topologies = {path: tomllib.loads(path.read_text()) for path in paths}

    def write_topologies(self, has_hub=True, has_trunk=True, dst_node_count=3):
        """The trunk is the link from src to hub."""
        for path, topology in copy.deepcopy(self.topologies).items():
            sites = {site["name"]: site for site in topology["sites"]}
            del sites["dst"]["nodes"][dst_node_count:]
            if not has_hub:
                topology["sites"].remove(sites.pop("hub"))
            topology["links"] = [
                link
                for link in topology["links"]
                if set(link["sites"]) <= set(sites)
                and (has_trunk or link["sites"] != ["src", "hub"])
            ]
            path.write_text("".join(f"{k} = {format_toml_value(v)}\n" for k, v in topology.items()))


@pytest.mark.usefixtures("dedicated_cores")
def test_sites_links_and_nodes_are_added_and_removed_while_streams_run(
    start_sites, start_streams, wait_until
):
    cluster = start_sites()
    files = TopologyFiles(cluster)
    permanent_nodes = [("src", 0), ("src", 1), ("alt", 0), ("dst", 0), ("dst", 1)]
    added_nodes = [("hub", 0), ("hub", 1), ("hub", 2), ("dst", 2)]

    def reload_nodes(nodes):
        for site, index in nodes:
            node = cluster.get_node(site, index)
            log_path = pathlib.Path(node["directory"], "relay.log")
            reload_count = log_path.read_text().count("configuration reloaded")
            os.kill(node["pid"], signal.SIGHUP)
            wait_until(lambda: log_path.read_text().count("configuration reloaded") > reload_count)

    def apply_to_nodes(event_type, nodes):
        for site, index in nodes:
            cluster.apply_fault(type=event_type, site=site, node=index)

    apply_to_nodes("kill_node", permanent_nodes + added_nodes)
    files.write_topologies(has_hub=False, dst_node_count=2)
    apply_to_nodes("restart_node", permanent_nodes)
    wait_until(lambda: all(is_healthy(cluster.get_node(*node)) for node in permanent_nodes))
    audience = start_streams(cluster)

    files.write_topologies()
    reload_nodes(permanent_nodes)
    apply_to_nodes("restart_node", added_nodes)
    for node in added_nodes:
        wait_until(lambda: is_healthy(cluster.get_node(*node)))
        audience.wait_for_traffic(*node)

    for has_trunk in (False, True):
        files.write_topologies(has_trunk=has_trunk)
        reload_nodes(added_nodes + permanent_nodes)
        audience.wait_for_traffic("hub", 1, is_expected=has_trunk)

    for node in added_nodes:
        os.kill(cluster.get_node(*node)["pid"], signal.SIGTERM)
    wait_until(lambda: len(list_edges(cluster)) == len(permanent_nodes))
    files.write_topologies(has_hub=False, dst_node_count=2)
    reload_nodes(permanent_nodes)
    audience.wait_for_traffic("alt", 0)
    audience.assert_promises_held()


@pytest.mark.parametrize("limit_key", ["max_connections", "max_publishers"])
def test_edge_at_a_limit_is_offered_only_without_another(start_sites, wait_until, limit_key):
    cluster = start_sites(f"--set=edge.{limit_key}=3")
    nodes = {f"{node['site']}/{node['index']}": node for node in cluster.list_nodes()}
    token = cluster.create_token("show").encode()

    def open_publishers(edge):
        clients = [NativeClient(nodes[edge]["native_address"]) for _ in range(3)]
        for client in clients:
            client.open_channel(native.REQUEST_TICKET, b"show", token)
            client.receive_reply(native.TICKET)
            # A connection with only a ticket counts as idle.
            client.subscribe_to_streams(["show"])
        return clients

    def wait_for_edges(expected_edges):
        wait_until(lambda: set(list_edges(cluster)) == set(expected_edges))

    wait_for_edges(nodes)
    publishers = {edge: open_publishers(edge) for edge in ("dst/0", "dst/1")}
    wait_for_edges(nodes.keys() - publishers.keys())
    publishers["dst/2"] = open_publishers("dst/2")
    wait_for_edges(nodes)
    # A site that is full of publishers still serves the viewers near it.
    assert list_edges(cluster)[0].startswith("dst/") == (limit_key == "max_publishers")
    if limit_key == "max_publishers":
        omitted_edges = {"src/1", "hub/1", "hub/2"}
        publishers |= {edge: open_publishers(edge) for edge in ("alt/0", *omitted_edges)}
        wait_for_edges(nodes.keys() - omitted_edges)
        # With every edge at max_publishers, every edge is offered again.
        publishers |= {edge: open_publishers(edge) for edge in nodes.keys() - publishers.keys()}
        wait_for_edges(nodes)
    for publisher in publishers.pop("dst/1"):
        publisher.close()
    wait_for_edges(nodes.keys() - {"dst/0", "dst/2"})


def test_edge_selection_spreads_a_crowd_and_omits_unavailable_edges(start_sites, wait_until):
    cluster = start_sites("--set=edge.max_viewers=2", "--set=node.drain_timeout_s=60")
    expected_edges = {f"{node['site']}/{node['index']}" for node in cluster.list_nodes()}

    def wait_for_edges(*removed_edges):
        expected_edges.difference_update(removed_edges)
        start_time_s = time.monotonic()
        wait_until(
            lambda: set(list_edges(cluster)) == expected_edges,
            description=f"the edges are {expected_edges}",
        )
        print(f"{removed_edges} omitted after {time.monotonic() - start_time_s:.2f} s")

    wait_for_edges()
    first_choices = collections.Counter(list_edges(cluster, count=1)[0] for _ in range(600))
    print(first_choices)
    assert set(first_choices) == {"dst/0", "dst/1", "dst/2"}
    assert min(first_choices.values()) > 120

    viewers = [FlvViewer(cluster, "dst", STREAMS[0], index) for index in (1, 1, 2)]
    wait_for_edges("dst/1")
    draining_node = cluster.get_node("dst", 2)
    os.kill(draining_node["pid"], signal.SIGTERM)
    wait_for_edges("dst/2")
    assert fetch_status(f"{draining_node['admin_url']}/metrics") == 200
    cluster.apply_fault(type="kill_node", site="hub", node=1)
    wait_for_edges("hub/1")
    cluster.apply_fault(type="partition", sides=[["hub"], ["src", "alt", "dst"]], one_way=True)
    wait_for_edges("hub/0", "hub/2")
    wait_until(lambda: fetch_status(f"{cluster.get_node('hub')['http_url']}/v1/edges") == 503)

    viewers[0].response.close()
    expected_edges.add("dst/1")
    wait_for_edges()
