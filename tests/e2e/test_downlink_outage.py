"""RTMP and HTTP-FLV viewers, which check no deadline, during an outage of their downlink."""

import signal
import subprocess
import time

import pytest
from media_tools import FFMPEG
from network_clients import STREAM, publish_clip

pytest_plugins = ["network_fixtures"]

URLS = {
    "http-flv": f"http://10.0.1.1:8080/live/{STREAM}.flv",
    "http-flv-ipv6": f"http://[fd00:1::1]:8080/live/{STREAM}.flv",
    "rtmp": f"rtmp://10.0.1.1/live/{STREAM}",
}


def read_tcp_bytes(host):
    """Return the bytes that the only connection of `host` has received, or None without one."""
    fields = host.run_command(["ss", "--tcp", "--info", "state", "established"]).split()
    return next((int(f.split(":")[1]) for f in fields if f.startswith("bytes_received:")), None)


@pytest.fixture
def start_viewer(network, start_lone_relay, noise_clip, wait_until):
    """start_viewer(url) returns the viewer's host and its player, once that receives media.

    `start_viewer.relay` is then its edge.
    """

    def start(url, has_nat=False, options=()):
        edge, host = network.add_host(), network.add_host()
        gateway = edge
        if has_nat:
            gateway = network.add_router()
            network.connect_hosts(edge, gateway)
            chain = "type nat hook postrouting priority 100; oifname link1 masquerade"
            gateway.run_command(["nft", f"table inet nat {{ chain translate {{ {chain}; }}; }}"])
        network.connect_hosts(gateway, host)
        # A paused player then closes its receive window within a second.
        host.write_sysctl("net/ipv4/tcp_rmem", "4096 65536 131072")
        start.relay = start_lone_relay(edge, "http.listen=[::]:8080")
        publish_clip(edge, noise_clip)
        player = host.start_process(
            [*FFMPEG, *options, "-analyzeduration", "1", "-i", url, "-c", "copy", "-f", "flv", "-"],
            stdout=subprocess.DEVNULL,
        )
        wait_until(lambda: (read_tcp_bytes(host) or 0) > 100_000)
        return host, player

    return start


def run_outage(host, duration_s):
    """Drop the TCP input of `host` for `duration_s`. Return the bytes received before."""
    host.filter_packets("input", "meta l4proto tcp drop")
    byte_count = read_tcp_bytes(host)
    time.sleep(duration_s)
    host.run_command(["nft", "flush ruleset"])
    return byte_count


def is_closed_after(host, byte_count):
    current_count = read_tcp_bytes(host)
    assert current_count in (byte_count, None), "the edge has retransmitted expired frames"
    return current_count is None


@pytest.mark.parametrize("protocol", URLS)
def test_outage_closes_the_viewer_without_a_late_frame(start_viewer, wait_until, protocol):
    host, player = start_viewer(URLS[protocol])
    byte_count = run_outage(host, 2.5)
    wait_until(lambda: is_closed_after(host, byte_count))
    wait_until(lambda: player.poll() is not None)


def test_outage_beyond_the_syn_backoff_closes_the_viewer(start_viewer, wait_until):
    """The kernel alone repeats a SYN 15 to 19 s after the first, and then only after 31 s."""
    host, player = start_viewer(URLS["rtmp"])
    run_outage(host, 22)
    wait_until(lambda: player.poll() is not None)


@pytest.mark.parametrize("protocol", URLS)
def test_outage_closes_the_viewer_behind_a_nat(start_viewer, wait_until, protocol):
    host, player = start_viewer(URLS[protocol], has_nat=True)
    byte_count = run_outage(host, 2.5)
    wait_until(lambda: is_closed_after(host, byte_count), timeout_s=5)
    player.wait(timeout=5)


@pytest.mark.parametrize("has_nat", [False, True])
def test_outage_beyond_the_end_of_a_drain_closes_the_viewer(start_viewer, wait_until, has_nat):
    host, player = start_viewer(URLS["http-flv"], has_nat=has_nat)
    start_viewer.relay.process.terminate()
    time.sleep(1)
    byte_count = run_outage(host, 3.5)
    wait_until(lambda: is_closed_after(host, byte_count), timeout_s=5)
    player.wait(timeout=5)


@pytest.mark.xfail(
    strict=True, raises=subprocess.TimeoutExpired, reason="the socket's only reset is lost"
)
def test_long_outage_closes_the_viewer_behind_a_nat(start_viewer):
    host, player = start_viewer(URLS["rtmp"], has_nat=True)
    run_outage(host, 7.5)
    player.wait(timeout=3)


@pytest.mark.parametrize("protocol", ["http-flv", "rtmp"])
def test_read_timeout_ends_the_player_behind_a_nat(start_viewer, wait_until, protocol):
    host, player = start_viewer(URLS[protocol], has_nat=True, options=["-rw_timeout", "5000000"])
    run_outage(host, 7.5)
    wait_until(lambda: player.poll() is not None)


def test_paused_player_keeps_its_connection(start_viewer, wait_until):
    host, player = start_viewer(URLS["http-flv"])
    player.send_signal(signal.SIGSTOP)
    time.sleep(4)
    byte_count = read_tcp_bytes(host)
    player.send_signal(signal.SIGCONT)
    wait_until(lambda: read_tcp_bytes(host) > byte_count + 100_000)
