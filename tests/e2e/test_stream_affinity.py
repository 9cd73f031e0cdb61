"""Edge selection and redirects send a stream's clients to the node that has it."""

import subprocess
import urllib.request

import pytest
from http_tools import fetch_json, fetch_status, read_metrics

SITE_SIZE = 4
TOPOLOGY = 'sites = [{name = "sin", region = "r", latitude = 0, longitude = 0, nodes = 4}]'


@pytest.fixture
def cluster(start_cluster, wait_until, tmp_path):
    (tmp_path / "site.toml").write_text(TOPOLOGY)
    cluster = start_cluster(tmp_path / "site.toml", "--set", "record.enabled=false")
    for index in range(SITE_SIZE):
        wait_until(lambda: len(list_edges(cluster, index, "")) == SITE_SIZE)
    return cluster


def list_edges(cluster, index, query):
    return fetch_json(f"{cluster.get_node('sin', index)['http_url']}/v1/edges?{query}")["edges"]


def test_nodes_agree_on_rare_streams_and_spread_popular_ones(cluster):
    owners = set()
    for number in range(20):
        lists = [list_edges(cluster, index, f"stream=r.s{number}") for index in range(SITE_SIZE)]
        assert lists == lists[:1] * SITE_SIZE
        owners.add(lists[0][0]["index"])
    assert len(owners) > 1
    choices = [list_edges(cluster, 0, "stream=r.popular")[0]["index"] for _ in range(100)]
    assert set(choices) == set(range(SITE_SIZE))
    assert fetch_status(cluster.get_node("sin")["http_url"] + "/v1/edges?stream=a/b") == 400


def test_clients_reach_owner_without_copies(cluster, zephyr_binary, start_process, flv_source):
    owner, other, third = list_edges(cluster, 0, "stream=r.show")[:3]
    token = cluster.create_token("r.show")
    discovery = ["r.show", "--discover", third["http_url"]]
    start_process([zephyr_binary, "publish", *discovery, "-", "--token", token], stdin=flv_source)
    subprocess.run([zephyr_binary, "watch", *discovery, "--duration-s=5"], check=True)
    url = other["http_url"] + "/live/r.show.flv"
    with urllib.request.urlopen(url + "?unused=1") as response:
        assert response.url == owner["http_url"] + "/live/r.show.flv?affinity=0&unused=1"
        assert response.read(10_000).startswith(b"FLV")
    assert count_copied_bytes(cluster) == 0
    with urllib.request.urlopen(url + "?affinity=0") as response:
        assert response.url.startswith(url)
        assert response.read(10_000).startswith(b"FLV")
    assert count_copied_bytes(cluster) > 0


@pytest.fixture
def flv_source(start_process):
    command = "ffmpeg -v quiet -nostdin -re -f lavfi -i testsrc=s=160x90:r=15 -c:v libx264"
    command += " -preset ultrafast -tune zerolatency -g 15 -f flv -"
    return start_process(command.split(), stdout=subprocess.PIPE).stdout


def count_copied_bytes(cluster):
    return sum(
        value
        for node in cluster.list_nodes()
        for name, value in read_metrics(node["admin_url"]).items()
        if name.startswith("channel_media_bytes")
    )
