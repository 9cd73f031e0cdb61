"""Key files as editors and shells save them."""

import subprocess

import pytest
from http_tools import fetch_status
from releases import find_release
from site_deployment import SiteDeployment, find_free_backbone_address, format_topology

pytest_plugins = ["relay_launcher"]

KEY = "6f1c0a97d2b4e6803f5a1c9e7b2d4f60"
DECORATED_FILES = {
    "bom": f"\ufeff{KEY}\r\n".encode(),
    "comment": f"# rotated in May\n{KEY}\n".encode(),
    "quotes": f'"{KEY}"\n'.encode(),
    "utf16": f"{KEY}\r\n".encode("utf-16"),
}


def create_publish_url(relay, binary, key_path, stream):
    command = [binary, "token", "--key-file", key_path, "--publish", stream]
    token = subprocess.check_output(command, text=True).strip()
    return f"rtmp://{relay.get_address('RTMP')}/live/{stream}?token={token}"


@pytest.mark.parametrize("form", DECORATED_FILES)
def test_decorated_file_gives_the_same_key(launcher, publish_stream, wait_until, tmp_path, form):
    (tmp_path / "clean.key").write_text(KEY)
    path = tmp_path / "decorated.key"
    path.write_bytes(DECORATED_FILES[form])
    relay = launcher.launch_relay(
        tmp_path, f"--set=auth.token_key_files=['{path}']", f"--set=admin.token_file={path}"
    )

    def fetch_admin_status(url_path):
        return fetch_status(relay.get_http_url("admin") + url_path, Authorization=f"Bearer {KEY}")

    assert fetch_admin_status("/metrics") == 200
    wait_until(lambda: fetch_admin_status("/healthz") == 200)
    publish_stream(create_publish_url(relay, relay.binary, tmp_path / "clean.key", "clean"))
    publish_stream(create_publish_url(relay, find_release("0.2.0"), path, "released"))
    for stream in ("clean", "released"):
        wait_until(lambda: fetch_admin_status(f"/v1/streams/{stream}") == 200)


def test_decorated_cluster_secret_is_refused_with_a_remedy(launcher, tmp_path):
    deployment = SiteDeployment(launcher, tmp_path)
    sites = {name: ("asia", [find_free_backbone_address()]) for name in ("sin", "cgk")}
    deployment.write_topology(format_topology(sites, [sites]))
    path = tmp_path / "cluster.secret"
    path.write_bytes(DECORATED_FILES["bom"])

    relay = deployment.start_node("cgk")
    assert relay.process.poll() == 1
    assert f"{path} has a byte order mark" in relay.read_log()
    command = relay.read_log().partition("the output of: ")[2].replace("FILE", str(path))
    path.write_bytes(subprocess.check_output(command, shell=True))
    deployment.start_node("sin", binary=find_release())
    deployment.start_node("cgk")
    deployment.wait_until_connected()
