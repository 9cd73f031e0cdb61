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
    """start_viewer(url) returns the viewer's host and its player, once that receives media."""

    def start(url):
        edge, host = network.add_host(), network.add_host()
        network.connect_hosts(edge, host)
        # A paused player then closes its receive window within a second.
        host.write_sysctl("net/ipv4/tcp_rmem", "4096 65536 131072")
        start_lone_relay(edge, "http.listen=[::]:8080")
        publish_clip(edge, noise_clip)
        player = host.start_process(
            FFMPEG + ["-analyzeduration", "1", "-i", url, "-c", "copy", "-f", "flv", "-"],
            stdout=subprocess.DEVNULL,
        )
        wait_until(lambda: (read_tcp_bytes(host) or 0) > 100_000)
        return host, player

    return start


@pytest.mark.parametrize("protocol", URLS)
def test_outage_closes_the_viewer_without_a_late_frame(start_viewer, wait_until, protocol):
    host, player = start_viewer(URLS[protocol])
    host.filter_packets("input", "meta l4proto tcp drop")
    byte_count = read_tcp_bytes(host)
    time.sleep(2.5)
    host.run_command(["nft", "flush ruleset"])

    def is_closed():
        current_count = read_tcp_bytes(host)
        assert current_count in (byte_count, None), "the edge has retransmitted expired frames"
        return current_count is None

    wait_until(is_closed)
    wait_until(lambda: player.poll() is not None)


def test_paused_player_keeps_its_connection(start_viewer, wait_until):
    host, player = start_viewer(URLS["http-flv"])
    player.send_signal(signal.SIGSTOP)
    time.sleep(4)
    byte_count = read_tcp_bytes(host)
    player.send_signal(signal.SIGCONT)
    wait_until(lambda: read_tcp_bytes(host) > byte_count + 100_000)
