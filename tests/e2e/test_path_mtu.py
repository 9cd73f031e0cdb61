"""Video crosses paths with a small MTU, and sockets without segmentation offload."""

import ctypes
import os
import socket
import subprocess

import pytest
from network_clients import ADMIN_URL, STREAM, assert_flv_plays, play_whep, publish_clip

pytest_plugins = ["network_fixtures"]

IPV4_HOSTS = ["10.0.1.2", "10.0.2.2"]
IPV6_HOSTS = ["[fd00:1::2]", "[fd00:2::2]"]
FULL_DATAGRAM_BYTES = 1400
BASE_DATAGRAM_BYTES = 1232
SYS_PIDFD_GETFD = 438
SO_NO_CHECK = 11


class RoutedPath:
    """first -- link1 -- router -- link2 -- second"""

    def __init__(self, network):
        self.router = network.add_router()
        self.first, self.second = self.hosts = [network.add_host(), network.add_host()]
        for host in self.hosts:
            network.connect_hosts(self.router, host)

    def set_first_link_mtu(self, mtu):
        """`first` then has a small interface, and `second` a small hop in mid-path."""
        for host in (self.first, self.router):
            host.configure(f"link set link1 mtu {mtu}")

    def drop_icmp_and_fragments(self):
        self.router.filter_packets(
            "output", "icmp type destination-unreachable drop", "icmpv6 type packet-too-big drop"
        )
        self.router.filter_packets(
            "prerouting", "ip frag-off & 0x3fff != 0 drop", "exthdr frag exists drop"
        )


@pytest.fixture
def path(network):
    return RoutedPath(network)


@pytest.fixture
def start_sites(zephyr_binary, path, wait_until, noise_clip, tmp_path):
    """start_sites(addresses) starts a site on each host, and publishes at `second`."""

    def start(addresses, binaries=(zephyr_binary, zephyr_binary)):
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
                binary, directory, "auth.anonymous_publish=true", config=f"relay-site{index}-0.toml"
            )
            for index, (host, binary) in enumerate(zip(path.hosts, binaries))
        ]
        health_command = ["sh", "-c", f"curl --silent --fail {ADMIN_URL}/healthz || true"]
        wait_until(lambda: all(host.run_command(health_command) for host in path.hosts))
        publish_clip(path.second, noise_clip)
        return relays

    return start


@pytest.mark.parametrize(
    "addresses, mtu, is_filtered",
    [(IPV4_HOSTS, 1420, False), (IPV4_HOSTS, 1280, True), (IPV6_HOSTS, 1280, True)],
    ids=["wireguard", "ipv4-black-hole", "ipv6-black-hole"],
)
def test_link_carries_video_both_ways_at_small_mtu(
    path, start_sites, noise_clip, addresses, mtu, is_filtered
):
    path.set_first_link_mtu(mtu)
    if is_filtered:
        path.drop_icmp_and_fragments()
    start_sites(addresses)
    assert_flv_plays(path.first)
    publish_clip(path.first, noise_clip, "-f", "flv", "rtmp://127.0.0.1/live/region.reverse")
    assert_flv_plays(path.second, "region.reverse")


def test_link_follows_mtu_changes(path, start_sites, wait_until):
    path.drop_icmp_and_fragments()
    start_sites(IPV4_HOSTS)
    for mtu, size in [(1500, FULL_DATAGRAM_BYTES), (1300, BASE_DATAGRAM_BYTES)] * 2:
        path.set_first_link_mtu(mtu)
        assert_flv_plays(path.first)
        wait_until(lambda: path.second.read_metric(ADMIN_URL, "channel_datagram_bytes") == [size])


def test_released_relay_receives_video_at_small_mtu(
    path, start_sites, zephyr_binary, released_binary
):
    path.set_first_link_mtu(1280)
    path.drop_icmp_and_fragments()
    start_sites(IPV4_HOSTS, binaries=(released_binary, zephyr_binary))
    assert_flv_plays(path.first)


def disable_segmentation(process):
    """The kernel refuses GSO on a UDP socket without checksums, as it does on an IPsec route."""
    with open(os.pidfd_open(process.pid)) as process_handle:
        for name in os.listdir(f"/proc/{process.pid}/fd"):
            if os.path.realpath(f"/proc/{process.pid}/fd/{name}").count("socket:"):
                descriptor = ctypes.CDLL(None).syscall(
                    SYS_PIDFD_GETFD, process_handle.fileno(), int(name), 0
                )
                with socket.socket(fileno=descriptor) as duplicate:
                    duplicate.setsockopt(socket.SOL_SOCKET, SO_NO_CHECK, 1)


def test_link_and_whep_carry_video_when_kernel_refuses_gso(path, start_sites):
    for relay in start_sites(IPV4_HOSTS):
        disable_segmentation(relay.process)
    assert_flv_plays(path.first)
    play_whep(path.second, IPV4_HOSTS[0])


@pytest.mark.parametrize("address", [IPV4_HOSTS[1], IPV6_HOSTS[1]], ids=["ipv4", "ipv6"])
def test_whep_plays_through_black_hole(path, start_lone_relay, noise_clip, address):
    path.set_first_link_mtu(1280)
    path.drop_icmp_and_fragments()
    start_lone_relay(path.second, f"http.listen={address}:8080")
    publish_clip(path.second, noise_clip)
    play_whep(path.first, address)


@pytest.mark.parametrize("option, is_filtered", [("", False), ("&pkt_size=1128", True)])
def test_srt_publishes_at_small_mtu(path, start_lone_relay, noise_clip, option, is_filtered):
    path.set_first_link_mtu(1280)
    if is_filtered:
        path.drop_icmp_and_fragments()
    start_lone_relay(path.first)
    url = f"srt://{IPV4_HOSTS[0]}:1935?streamid=live/{STREAM}{option}"
    publish_clip(path.second, noise_clip, "-f", "mpegts", url)
    assert_flv_plays(path.first)
