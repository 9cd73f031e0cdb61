"""`zephyr topology`, `link` and `site`, and the ways in which a node founds or joins."""

import itertools
import subprocess
import tomllib

import pytest
from http_tools import fetch_json, fetch_status, read_metrics
from site_deployment import SiteDeployment, find_free_backbone_address, format_topology

pytest_plugins = ["relay_launcher"]

FOUNDERS = ("sin", "fra", "lon")


@pytest.fixture
def sites():
    return {name: ("europe", [find_free_backbone_address()]) for name in (*FOUNDERS, "mad")}


def format_mesh(sites, names):
    return format_topology({name: sites[name] for name in names}, itertools.combinations(names, 2))


@pytest.fixture
def deployment(launcher, sites, tmp_path):
    relays = SiteDeployment(launcher, tmp_path)
    relays.write_topology(format_mesh(sites, FOUNDERS))
    for name in FOUNDERS:
        relays.start_node(name)
    relays.wait_until_connected()
    return relays


def run_topology_command(deployment, action, text, *options):
    path = deployment.directory / "next.toml"
    path.write_bytes(text if isinstance(text, bytes) else text.encode())
    return deployment.run_command("sin", "topology", action, path, *options)


def show_topology(deployment, name="sin"):
    return deployment.run_command(name, "topology", "show").stdout


def test_node_joins_with_an_address_and_the_secret_and_replaces_a_registrar(
    deployment, sites, launcher
):
    text = format_mesh(sites, ("mad", "sin", "fra"))
    check = run_topology_command(deployment, "check", text)
    assert "add site mad: id 3" in check.stdout and "remove site lon" in check.stdout
    assert "step 1: cell europe: add mad/0\nstep 2: cell europe: remove lon/0" in check.stdout
    assert tomllib.loads(show_topology(deployment))["version"] == 1

    result = run_topology_command(deployment, "apply", text, "--timeout-s", "1")
    assert "committed as version 2" in result.stdout
    assert "waits until mad/0 is running" in result.stdout
    assert "not complete" in result.stderr
    assert "waits until mad/0 is running" in deployment.run_command("fra", "status").stdout

    deployment.relays["mad"] = launcher.launch_relay(
        deployment.get_data_directory("mad"),
        "--set=node.name=mad",
        f"--set=node.join_address={sites['fra'][1][0]}",
        f"--set=node.secret_file={deployment.directory}/cluster.secret",
        f"--set=backbone.listen={sites['mad'][1][0]}",
    )
    result = run_topology_command(deployment, "apply", text)
    assert "complete: every running node has version" in result.stdout, result.stderr
    deployment.stop_node("lon")
    deployment.wait_until_connected()
    cell = tomllib.loads(show_topology(deployment, "mad"))["cells"][0]
    assert sorted(cell["members"]) == ["fra/0", "mad/0", "sin/0"]
    assert "its topology file is outdated" in deployment.run_command("sin", "status").stdout


def test_bad_or_stale_file_names_the_cause_and_changes_nothing(deployment):
    first_text = show_topology(deployment)
    edited_text = first_text.replace("100.0", "200.0")
    windows_text = "\ufeff" + edited_text.replace("\n", "\r\n")
    assert run_topology_command(deployment, "apply", windows_text).returncode == 0
    text = show_topology(deployment)
    assert text == edited_text.replace("version = 1\n", "version = 2\n", 1)

    other_id = f'deployment = "{"1" * 16}"\n' + text.split("\n", 1)[1]
    for bad_text, message in [
        (first_text, "derives from version 1, and version 2 has changed the topology"),
        (first_text.replace("version = 1", "version = 9", 1), "has version 9"),
        (other_id, "is for deployment 1111111111111111"),
        ("colour = 1\n" + text, "next.toml:1: colour"),
        (b"\n\xff" + text.encode(), "next.toml:"),
        ("", "sites is missing"),
    ]:
        result = run_topology_command(deployment, "apply", bad_text)
        assert result.returncode == 1 and message in result.stderr, result.stderr

    path = deployment.directory / "topology.toml"
    assert all("older than version 2" in outcome for outcome in deployment.reload_nodes())
    path.write_text(path.read_text().replace("= 100", "= 300"))
    assert all("is stale" in outcome for outcome in deployment.reload_nodes())
    assert show_topology(deployment, "lon") == text


def test_link_and_site_are_drained_and_restored(deployment, wait_until):
    def get_path():
        sites = fetch_json(deployment.relays["sin"].get_http_url("admin") + "/v1/network")["sites"]
        return next(site["path"] for site in sites if site["name"] == "fra")

    assert deployment.run_command("lon", "link", "drain", "fra", "sin").returncode == 0
    assert get_path() == ["sin", "lon", "fra"]
    assert "drained" in deployment.run_command("sin", "status").stdout
    assert deployment.run_command("lon", "link", "undrain", "sin", "fra").returncode == 0
    wait_until(lambda: get_path() == ["sin", "fra"])
    assert deployment.run_command("sin", "site", "drain", "lon").returncode == 0
    assert "drained = true" in show_topology(deployment, "lon")
    assert deployment.run_command("sin", "site", "undrain", "lon").returncode == 0
    assert "drained" not in show_topology(deployment, "lon")
    assert "defined sites: sin" in deployment.run_command("sin", "site", "drain", "sni").stderr


def test_only_the_unedited_file_of_init_founds_without_every_node(
    launcher, sites, wait_until, tmp_path
):
    source = tmp_path / "source.toml"
    source.write_text(format_mesh(sites, sites))
    directory = tmp_path / "deployment"
    launcher.initialize_directory(directory, "--topology", source)
    relays = SiteDeployment(launcher, directory)
    path = directory / "topology.toml"
    text = path.read_text()
    path.write_text(text.replace("= 100", "= 200"))
    for name in FOUNDERS:
        relay = relays.start_node(name)
    wait_until(lambda: "which mad/0 does not" in relay.read_log())
    assert fetch_status(relay.get_http_url("admin") + "/healthz") == 503

    path.write_text(text)
    relays.reload_nodes()
    relays.wait_until_connected()
    assert read_metrics(relay.get_http_url("admin"))["configuration_version"] == 1
    subprocess.check_call([launcher.binary, "init", directory, "--topology", source])
    assert path.read_text() == text
