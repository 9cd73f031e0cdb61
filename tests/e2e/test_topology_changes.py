"""Sites and nodes leave and join a deployment whose topology file has no `id` keys."""

import contextlib
import itertools
import shutil
import tomllib
import urllib.error
import urllib.request

import pytest
from http_tools import count_durable_segments, fetch_json, read_metrics
from media_tools import decode_video
from releases import find_release
from site_deployment import SiteDeployment, find_free_backbone_address, format_topology

pytest_plugins = ["relay_launcher"]

STREAM = "europe.show"
CELLS = "".join(
    f'[[cells]]\nregion = "{region}"\nversion = 1\nmembers = ["sin/0", "fra/0", "lon/0"]\n'
    for region in ("asia", "europe")
)


@pytest.fixture
def deployment(launcher, tmp_path):
    return SiteDeployment(launcher, tmp_path)


@pytest.fixture
def write_mesh(deployment):
    """write_mesh("sin", ...) writes a topology that links all of these sites."""
    regions = {"sin": "asia", "cgk": "asia", "fra": "europe", "lon": "europe", "mad": "europe"}
    sites = {name: (region, [find_free_backbone_address()]) for name, region in regions.items()}

    def write(*names):
        links = itertools.combinations(names, 2)
        deployment.write_topology(format_topology({n: sites[n] for n in names}, links) + CELLS)

    return write


def start_nodes(deployment, *names):
    for name in names:
        deployment.start_node(name)
    deployment.wait_until_connected()


def read_site_ids(deployment, name):
    sites = tomllib.loads(deployment.run_command(name, "topology", "show").stdout)["sites"]
    return {site["name"]: site["id"] for site in sites}


def check_live_playback(relay):
    with urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=30) as viewer:
        assert len(viewer.read(5000)) == 5000


def test_other_sites_keep_their_identity_when_sites_leave_and_join(
    deployment, write_mesh, publish_stream, wait_until
):
    write_mesh("sin", "cgk", "fra", "lon")
    start_nodes(deployment, "sin", "cgk", "fra", "lon")
    relays = deployment.relays
    deployment.stop_node("cgk")
    deployment.wait_until_connected()
    publisher = publish_stream(relays["fra"].create_publish_url(STREAM))
    node = {"admin_url": relays["fra"].get_http_url("admin")}
    wait_until(lambda: count_durable_segments(node, STREAM) >= 1)

    write_mesh("sin", "fra", "lon")
    assert all("configuration reloaded" in outcome for outcome in deployment.reload_nodes())
    check_live_playback(relays["sin"])

    deployment.stop_node("lon")
    shutil.rmtree(deployment.get_data_directory("lon"))
    start_nodes(deployment, "lon")
    check_live_playback(relays["lon"])

    write_mesh("sin", "fra", "lon", "mad")
    running_relays = list(relays.values())
    deployment.start_node("mad")
    for relay in running_relays:
        assert "configuration reloaded" in deployment.launcher.reload_relay(relay)
    deployment.wait_until_connected()
    check_live_playback(relays["mad"])

    publisher.terminate()
    segment_count = count_durable_segments(node, STREAM)
    for name in list(relays):
        deployment.stop_node(name)
    start_nodes(deployment, "mad", "lon", "fra", "sin")
    node = {"admin_url": relays["mad"].get_http_url("admin")}
    wait_until(lambda: count_durable_segments(node, STREAM) >= segment_count > 0)
    token = relays["mad"].create_token(STREAM, "replay")
    assert decode_video(f"{relays['mad'].get_http_url()}/replay/{STREAM}/index.m3u8?token={token}")


def test_upgraded_node_restarts_its_dead_site_beside_older_neighbors(deployment, wait_until):
    node_counts = {"fra": 1, "lon": 1, "mad": 1, "ams": 2}
    sites = {
        name: ("europe", [find_free_backbone_address() for _ in range(node_count)])
        for name, node_count in node_counts.items()
    }
    cell = '[[cells]]\nregion = "europe"\nversion = 1\nmembers = ["fra/0", "lon/0", "mad/0"]\n'
    deployment.write_topology(format_topology(sites, itertools.combinations(sites, 2)) + cell)
    for name in ("fra", "lon", "mad"):
        deployment.start_node(name, binary=find_release())
    start_nodes(deployment, "ams/0", "ams/1")
    for name in ("ams/1", "ams/0"):
        deployment.relays.pop(name).process.kill()
        deployment.wait_until_connected()

    url = deployment.start_node("ams/1").get_http_url("admin")

    def list_live_nodes():
        sites = fetch_json(f"{url}/v1/network")["sites"]
        return [(s["name"], n["index"]) for s in sites for n in s["nodes"] if n["alive"]]

    # The advertisement of ams/0 would apply for 35 s.
    expected_nodes = {("fra", 0), ("lon", 0), ("mad", 0), ("ams", 1)}
    wait_until(lambda: set(list_live_nodes()) == expected_nodes, timeout_s=20)


def test_site_is_removed_after_an_upgrade(deployment, write_mesh, wait_until):
    names = ("sin", "cgk", "fra", "lon")
    write_mesh(*names)
    for name in names:
        deployment.start_node(name, binary=find_release("0.2.0"))
    deployment.wait_until_connected()
    for name in names:
        deployment.stop_node(name)
    start_nodes(deployment, *reversed(names))
    for name in names:
        deployment.stop_node(name)
    write_mesh("sin", "fra", "lon")
    start_nodes(deployment, "sin", "fra", "lon")
    for name in ("sin", "fra", "lon"):
        wait_until(lambda: read_site_ids(deployment, name) == {"sin": 0, "fra": 2, "lon": 3})


def test_upgraded_edge_ends_a_playlist_only_with_its_broadcast(
    deployment, write_mesh, publish_stream, wait_until
):
    write_mesh("sin", "cgk", "fra", "lon")
    for name in ("sin", "fra", "lon"):
        deployment.start_node(name, binary=find_release())
    start_nodes(deployment, "cgk")
    edge = deployment.relays["cgk"]
    publisher = publish_stream(deployment.relays["fra"].create_publish_url(STREAM))
    token = edge.create_token(STREAM, "replay")

    def fetch_playlist():
        with contextlib.suppress(urllib.error.HTTPError):
            url = f"{edge.get_http_url()}/replay/{STREAM}/index.m3u8?token={token}"
            with urllib.request.urlopen(url, timeout=30) as response:
                return response.read()
        return b""

    def has_running_playlist():
        playlist = fetch_playlist()
        assert b"#EXT-X-ENDLIST" not in playlist
        return b"#EXTINF" in playlist

    wait_until(has_running_playlist)
    # This viewer joins the subscription that the listing has started.
    check_live_playback(edge)
    publisher.terminate()
    wait_until(lambda: b"#EXT-X-ENDLIST" in fetch_playlist(), timeout_s=60)


def test_upgrade_keeps_the_stored_site_ids_and_cells(deployment, write_mesh, wait_until):
    write_mesh("sin", "cgk", "fra", "lon")
    for name in ("sin", "cgk", "fra", "lon"):
        deployment.start_node(name, binary=find_release())
    deployment.wait_until_connected()
    deployment.stop_node("cgk")
    write_mesh("sin", "fra", "lon")
    deployment.reload_nodes()
    for name in ("lon", "fra", "sin"):
        deployment.stop_node(name)
        start_nodes(deployment, name)
        assert read_site_ids(deployment, name) == {"sin": 0, "fra": 2, "lon": 3}
        if name != "sin":
            result = deployment.run_command(name, "link", "drain", "sin", "fra")
            assert "runs release 0.3.1" in result.stderr
    wait_until(lambda: deployment.run_command("lon", "link", "drain", "sin", "fra").returncode == 0)
    cells = tomllib.loads(deployment.run_command("sin", "topology", "show").stdout)["cells"]
    assert [cell["members"] for cell in cells] == [["sin/0", "fra/0", "lon/0"]] * 2


@pytest.mark.parametrize("start_order", ["new sites first", "old sites first"])
def test_region_listed_first_is_added_during_a_stop(deployment, start_order):
    regions = dict.fromkeys(("iad", "ord", "dfw"), "america") | {"sin": "asia", "fra": "europe"}
    sites = {name: (region, [find_free_backbone_address()]) for name, region in regions.items()}
    old_names = ["sin", "fra"]
    deployment.write_topology(format_topology({n: sites[n] for n in old_names}, [old_names]))
    start_nodes(deployment, *old_names)
    for name in old_names:
        deployment.stop_node(name)

    deployment.write_topology(format_topology(sites, itertools.combinations(sites, 2)))
    start_nodes(deployment, *(sites if start_order == "new sites first" else reversed(sites)))
    ids = read_site_ids(deployment, "sin")
    assert (ids["sin"], ids["fra"], len(set(ids.values()))) == (0, 1, 5)
    assert all(read_site_ids(deployment, name) == ids for name in sites)


def test_damaged_configuration_is_replaced_by_that_of_the_peers(deployment, write_mesh, wait_until):
    names = ("sin", "cgk", "fra", "lon")
    write_mesh(*names)
    start_nodes(deployment, *names)
    deployment.stop_node("cgk")
    write_mesh("sin", "fra", "lon")
    deployment.reload_nodes()
    path = deployment.get_data_directory("lon") / "configuration.bin"
    for damage in (lambda content: content[:-1], lambda content: bytes(len(content))):
        deployment.stop_node("lon")
        path.write_bytes(damage(path.read_bytes()))
        start_nodes(deployment, "lon")
        wait_until(lambda: f"{path} is damaged" in deployment.relays["lon"].read_log())
        assert read_site_ids(deployment, "lon") == {"sin": 0, "fra": 2, "lon": 3}


def test_node_of_another_deployment_gets_no_link(deployment, write_mesh, wait_until):
    path = deployment.get_data_directory("lon") / "configuration.bin"
    names = ("sin", "fra", "lon", "mad", "cgk")
    write_mesh(*names)
    start_nodes(deployment, *names)
    foreign_content = path.read_bytes()
    for name in names:
        deployment.stop_node(name)
        shutil.rmtree(deployment.get_data_directory(name))

    write_mesh("sin", "fra", "lon", "cgk", "mad")
    start_nodes(deployment, *names)
    deployment.stop_node("lon")
    path.write_bytes(foreign_content)
    relay = deployment.start_node("lon")
    wait_until(lambda: relay.read_log().count("refuses to link") == 4)
    admin_url = relay.get_http_url("admin")
    wait_until(lambda: read_metrics(admin_url)["routing_reachable_sites"] == 1)
    assert read_site_ids(deployment, "lon")["cgk"] == 4
    assert read_site_ids(deployment, "sin")["cgk"] == 3


def test_node_of_a_deployment_does_not_start_alone_or_under_another_id(deployment, launcher):
    sites = {name: ("asia", [find_free_backbone_address()]) for name in ("sin", "cgk")}
    text = format_topology(sites, [sites])
    deployment.write_topology(text)
    for name in sites:
        deployment.start_node(name)
    deployment.wait_until_connected()
    deployment.write_topology(text.replace('name = "cgk"', 'name = "cgk"\nid = 7'))
    assert all("set id = 1" in outcome for outcome in deployment.reload_nodes())
    deployment.stop_node("cgk")
    assert "set id = 1" in deployment.start_node("cgk").read_log()
    error = launcher.read_startup_error(deployment.get_data_directory("cgk"))
    assert "node.topology_file is not set" in error


@pytest.mark.parametrize("has_new_file", [False, True])
def test_renumbered_node_rejoins_at_its_own_address(deployment, tmp_path, has_new_file):
    first, second, third = (find_free_backbone_address() for _ in range(3))
    deployment.write_topology(format_topology({"sin": ("asia", [first, second, third])}, []))
    for index in range(3):
        deployment.start_node(f"sin/{index}")
    deployment.wait_until_connected()
    deployment.stop_node("sin/1")
    deployment.stop_node("sin/2")
    deployment.wait_until_connected()
    # Only a new file can tell the node another address than its own.
    address = find_free_backbone_address() if has_new_file else third
    (tmp_path / "next.toml").write_text(format_topology({"sin": ("asia", [first, address])}, []))
    result = deployment.run_command("sin/0", "topology", "apply", tmp_path / "next.toml")
    assert result.returncode == 0, result.stderr
    if has_new_file:
        deployment.write_topology(deployment.run_command("sin/0", "topology", "show").stdout)
    shutil.rmtree(deployment.get_data_directory("sin/1"))
    deployment.get_data_directory("sin/2").rename(deployment.get_data_directory("sin/1"))
    deployment.start_node("sin/1")
    deployment.wait_until_connected()


def test_removal_of_a_node_does_not_renumber_a_running_one(deployment):
    first, second, third = (find_free_backbone_address() for _ in range(3))
    deployment.write_topology(format_topology({"sin": ("asia", [first, second, third])}, []))
    for index in range(3):
        deployment.start_node(f"sin/{index}")
    deployment.wait_until_connected()
    deployment.stop_node("sin/1")
    deployment.write_topology(format_topology({"sin": ("asia", [first, third])}, []))
    outcomes = deployment.reload_nodes()
    assert all("reload refused" in outcome for outcome in outcomes)
    assert "stop sin/2 before the reload, and start it again as sin/1" in outcomes[0]
    deployment.wait_until_connected()

    deployment.stop_node("sin/2")
    deployment.wait_until_connected()
    assert "configuration reloaded" in deployment.reload_nodes()[0]
    deployment.start_node("sin/1")
    deployment.wait_until_connected()
