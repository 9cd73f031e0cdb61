"""Video crosses paths with a small MTU, and sockets without segmentation offload."""

import ctypes
import os
import re
import socket

import pytest
from network_clients import ADMIN_URL, STREAM, assert_flv_plays, play_whep, publish_clip
from releases import find_release
from scenario_tools import SOURCE_DIRECTORY

pytest_plugins = ["network_fixtures"]

IPV4_HOSTS = ["10.0.1.2", "10.0.2.2"]
IPV6_HOSTS = ["[fd00:1::2]", "[fd00:2::2]"]
FULL_DATAGRAM_BYTES = 1400
BASE_DATAGRAM_BYTES = 1232
SYS_PIDFD_GETFD = 438
SO_NO_CHECK = 11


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


def test_released_relay_receives_video_at_small_mtu(path, start_sites, zephyr_binary):
    path.set_first_link_mtu(1280)
    path.drop_icmp_and_fragments()
    start_sites(IPV4_HOSTS, binaries=(find_release(), zephyr_binary))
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


@pytest.mark.parametrize(
    "address, option",
    [(IPV4_HOSTS[0], ""), (IPV4_HOSTS[0], "&mss=1260"), (IPV6_HOSTS[0], "&mss=1260")],
)
def test_srt_publishes_at_small_mtu(path, start_lone_relay, noise_clip, address, option):
    path.set_first_link_mtu(1280)
    if option:
        path.drop_icmp_and_fragments()
    start_lone_relay(path.first, f"srt.listen={address}:1935")
    url = f"srt://{address}:1935?streamid=live/{STREAM}{option}"
    publish_clip(path.second, noise_clip, "-f", "mpegts", url)
    assert_flv_plays(path.first)


def test_packaged_setting_gets_tcp_through_black_hole(path, start_lone_relay, noise_clip):
    """Only the router knows the small MTU, so the viewer announces a large segment size."""
    settings = (SOURCE_DIRECTORY / "packaging/60-zephyr.conf").read_text()
    value = re.search(r"^net.ipv4.tcp_mtu_probing = (.*)$", settings, re.MULTILINE)[1]
    path.second.write_sysctl("net/ipv4/tcp_mtu_probing", value)
    path.router.configure(f"route add {IPV4_HOSTS[0]} dev link1 mtu lock 1280")
    path.drop_icmp_and_fragments()
    start_lone_relay(path.second)
    publish_clip(path.second, noise_clip)
    url = f"http://{IPV4_HOSTS[1]}:8080/live/{STREAM}.flv"
    command = f"curl --silent --max-time 30 {url} | head --bytes 200000 | wc --bytes"
    assert int(path.first.run_command(["sh", "-c", command])) == 200_000
