"""Fixtures for the tests in network namespaces; a test module lists it in `pytest_plugins`."""

import subprocess

import pytest
from media_tools import encode_file
from network_namespaces import Network


@pytest.fixture
def network(start_process):
    return Network(start_process)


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
