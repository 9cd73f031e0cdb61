"""Fixtures for the tests in network namespaces; a test module lists it in `pytest_plugins`."""

import subprocess

import pytest
from media_tools import encode_file
from network_clients import ADMIN_URL, publish_clip
from network_namespaces import Network, RoutedPath


@pytest.fixture
def network(start_process, zephyr_binary):
    return Network(start_process, zephyr_binary)


@pytest.fixture(scope="session")
def noise_clip(tmp_path_factory):
    """H.264 in which every frame needs several datagrams."""
    return encode_file(
        tmp_path_factory.mktemp("clip") / "noise.flv",
        "-f lavfi -i testsrc=size=160x90:rate=25,noise=alls=60:allf=t -t 4 -pix_fmt yuv420p"
        " -c:v libx264 -preset ultrafast -b:v 1M -g 25",
    )


@pytest.fixture
def start_lone_relay(zephyr_binary, wait_until, tmp_path):
    """start_lone_relay(host, "KEY=VALUE", ...) returns a Relay that needs no publish token."""

    def start(host, *settings):
        subprocess.check_call([zephyr_binary, "init", tmp_path])
        relay = host.start_relay(zephyr_binary, tmp_path, "auth.anonymous_publish=true", *settings)
        wait_until(lambda: "listens on" in relay.read_log())
        return relay

    return start


@pytest.fixture
def path(network):
    return RoutedPath(network)


@pytest.fixture
def start_sites(zephyr_binary, path, wait_until, noise_clip, tmp_path):
    """start_sites(addresses, "KEY=VALUE", ...) starts a site on each host; `second` publishes."""

    def start(addresses, *settings, binaries=(zephyr_binary, zephyr_binary)):
        topology = tmp_path / "topology.toml"
        topology.write_text(
            "".join(
                f'[[sites]]\nid = {index}\nname = "site{index}"\nregion = "region"\nlatitude = 0\n'
                f'longitude = 0\n[[sites.nodes]]\nbackbone_address = "{address}:7400"\n'
                for index, address in enumerate(addresses)
            )
            + '[[links]]\nsites = ["site0", "site1"]\ncapacity_mbps = 100\n'
        )
        directory = tmp_path / "deployment"
        subprocess.check_call([binaries[0], "init", directory, "--topology", topology])
        relays = [
            host.start_relay(
                binary,
                directory,
                "auth.anonymous_publish=true",
                *settings,
                config=f"relay-site{index}-0.toml",
            )
            for index, (host, binary) in enumerate(zip(path.hosts, binaries))
        ]
        health_command = ["sh", "-c", f"curl --silent --fail {ADMIN_URL}/healthz || true"]
        wait_until(lambda: all(host.run_command(health_command) for host in path.hosts))
        publish_clip(path.second, noise_clip)
        return relays

    return start
