"""Hosts with several addresses and interfaces."""

import re

import pytest
from network_clients import assert_flv_plays, play_whep, publish_clip, watch_until_first_picture

pytest_plugins = ["network_fixtures"]

# The address, and the wildcard that listens on it.
SECONDARY_ADDRESSES = [("10.0.1.7", "0.0.0.0"), ("10.0.1.7", "[::]"), ("[fd00:1::7]", "[::]")]


@pytest.fixture
def path(path):
    """Each host gets secondary addresses, which its kernel does not choose as a source."""
    for number, host in enumerate(path.hosts, 1):
        host.configure(
            f"address add 10.0.{number}.7/24 dev link{number}",
            f"address add fd00:{number}::7/64 dev link{number} preferred_lft 0",
        )
    return path


def list_candidates(answer):
    return re.findall(r"^a=candidate:.* (\S+) \d+ typ host", answer, re.MULTILINE)


@pytest.mark.parametrize("address, wildcard", SECONDARY_ADDRESSES)
def test_srt_replies_from_addressed_address(path, start_lone_relay, noise_clip, address, wildcard):
    start_lone_relay(path.first, f"srt.listen={wildcard}:1935")
    for stream, host in [("primary", "10.0.1.2"), ("secondary", address)]:
        url = f"srt://{host}:1935?streamid=live/{stream}"
        publish_clip(path.second, noise_clip, "-f", "mpegts", url)
    assert_flv_plays(path.first, "secondary")
    assert_flv_plays(path.first, "primary")


@pytest.mark.parametrize("address, wildcard", SECONDARY_ADDRESSES)
def test_webrtc_replies_from_addressed_address(
    path, start_lone_relay, noise_clip, address, wildcard
):
    settings = [f"webrtc.listen={wildcard}:8080", f'webrtc.public_addresses=["{address}:8080"]']
    start_lone_relay(path.first, *settings)
    publish_clip(path.first, noise_clip)
    play_whep(path.second, "10.0.1.2")


@pytest.mark.parametrize("pattern", ["10.0.{}.7", "[fd00:{}::7]"])
def test_backbone_replies_from_addressed_address(path, start_sites, pattern):
    """The first site's firewall passes only what the second one sends from its listed address."""
    path.router.filter_packets("forward", "ip saddr 10.0.2.2 drop", "ip6 saddr fd00:2::2 drop")
    start_sites([pattern.format(1), pattern.format(2)], "backbone.listen=[::]:7400")
    assert_flv_plays(path.first)


def test_bridges_do_not_displace_routed_interface(path, start_lone_relay, noise_clip):
    for index in range(20):
        path.first.configure(
            f"link add bridge{index} up type bridge",
            f"address add 172.17.{index}.1/24 dev bridge{index}",
        )
    start_lone_relay(path.first)
    publish_clip(path.first, noise_clip)
    assert list_candidates(play_whep(path.second, "10.0.1.2"))[0] == "10.0.1.2"
    assert list_candidates(play_whep(path.first, "127.0.0.1"))[0] == "10.0.1.2"
    assert list_candidates(play_whep(path.first, "172.17.19.1"))[0] == "172.17.19.1"


def test_answer_hides_private_addresses_beside_public_one(path, start_lone_relay, noise_clip):
    path.first.configure("address add 203.0.113.5/32 dev link1")
    path.router.configure("route add 203.0.113.5 dev link1")
    start_lone_relay(path.first, "webrtc.listen=[::]:8080")
    publish_clip(path.first, noise_clip)
    assert list_candidates(play_whep(path.second, "203.0.113.5")) == ["203.0.113.5"]
    assert list_candidates(play_whep(path.first, "127.0.0.1")) == ["203.0.113.5"]
    assert list_candidates(play_whep(path.second, "10.0.1.7")) == ["10.0.1.7", "203.0.113.5"]


@pytest.mark.parametrize("action", ["reject with tcp reset", "drop"])
def test_client_tries_every_resolved_address(
    zephyr_binary, path, start_lone_relay, noise_clip, tmp_path, action
):
    """The resolver sorts the IPv6 addresses and the directly reachable one first."""
    addresses = ["fd00:1::2", "fd00:1::7", "10.0.2.1", "10.0.1.2"]
    path.second.set_hosts_file(tmp_path / "hosts", "".join(f"{a} edge.test\n" for a in addresses))
    path.router.filter_packets("input", f"tcp dport 7401 {action}")
    path.first.filter_packets("input", f"meta nfproto ipv6 tcp dport 7401 {action}")
    start_lone_relay(path.first)
    publish_clip(path.first, noise_clip)
    watch_until_first_picture(path.second, zephyr_binary, "--edge=edge.test:7401")
