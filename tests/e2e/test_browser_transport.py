"""The browser player's WebTransport and its fallbacks, in real browsers behind a last mile."""

import functools
import json
import os
import pathlib
import subprocess
import sys
import time

import pytest
from browser import CHROMIUM_ARGUMENTS
from display_probe import FLV_TAG_HEADER_SIZE, split_flv_tags
from network_clients import ADMIN_URL, STREAM, publish_clip

pytest_plugins = ["network_fixtures"]

VIDEO_HEADER_SIZE = 5
PICTURE_COUNT = 75
TIMEOUT_S = 120


class Player:
    def __init__(self, process):
        self.process = process

    def wait_for_report(self, predicate):
        deadline = time.monotonic() + TIMEOUT_S
        while not predicate(report := json.loads(self.process.stdout.readline())):
            assert time.monotonic() < deadline, report
        return report

    def wait_for_pictures(self, transport):
        """Return the report once more pictures have been displayed through `transport`."""
        first = self.wait_for_report(lambda report: report["transports"][-1:] == [transport])
        count = first["pictureCount"] + PICTURE_COUNT
        return self.wait_for_report(lambda report: report["pictureCount"] >= count)


@pytest.fixture
def relay_settings():
    return []


@pytest.fixture
def start_player(zephyr_binary, network, start_lone_relay, relay_settings, noise_clip, tmp_path):
    """start_player(browser, "KEY=VALUE", ...) returns a Player behind a path with these keys."""
    start_lone_relay(network.root, "record.enabled=false", *relay_settings)
    publish_clip(network.root, noise_clip)
    home = tmp_path / "home"
    home.mkdir()
    commands = {
        "chromium": ["chromium", *CHROMIUM_ARGUMENTS, "--no-sandbox", "--remote-debugging-port=0"],
        "firefox": ["firefox-esr", "--headless", "--profile", home],
    }

    def start(browser, *settings):
        # The end of the PID namespace ends the browser's processes.
        command = "unshare --pid --fork --kill-child --mount-proc timeout 400".split()
        command += [sys.executable, pathlib.Path(__file__).with_name("reporting_player.py"), STREAM]
        command += [zephyr_binary, "shape", *(f"--set={setting}" for setting in settings), "--"]
        environment = os.environ | {"HOME": str(home)}
        return Player(
            network.root.start_process(
                command + commands[browser], stdout=subprocess.PIPE, env=environment
            )
        )

    return start


def assert_frames_are_intact(report, clip):
    def compute_checksum(tag):
        payload = tag[FLV_TAG_HEADER_SIZE + VIDEO_HEADER_SIZE:-4]
        return functools.reduce(lambda total, byte: (total * 257 + byte) % 2**32, payload, 0)

    checksums = {compute_checksum(tag) for tag, _ in split_flv_tags(clip.read_bytes())}
    assert set(report["videoChecksums"]) <= checksums
    assert report["decodeErrors"] == []


@pytest.mark.parametrize("browser_name", ["chromium", "firefox"])
def test_parity_restores_frames_when_no_round_trip_fits(
    start_player, network, noise_clip, browser_name
):
    player = start_player(browser_name, "round_trip_ms=300", "loss_percent=3")
    assert_frames_are_intact(player.wait_for_pictures("webtransport"), noise_clip)
    assert network.root.read_metric(ADMIN_URL, "quic_parity_packets_total")[0] > 0


@pytest.mark.parametrize("relay_settings", [["edge.write_delay_ms=100"]])
def test_player_takes_packets_that_announce_a_long_interval(start_player, noise_clip):
    report = start_player("chromium", "round_trip_ms=20").wait_for_pictures("webtransport")
    assert report["transports"][-1] == "webtransport", report["errors"]
    assert_frames_are_intact(report, noise_clip)


def test_websocket_serves_where_udp_is_blocked(start_player, noise_clip):
    report = start_player("chromium", "block_udp=true").wait_for_pictures("websocket")
    assert set(report["transports"]) == {"websocket"}
    assert_frames_are_intact(report, noise_clip)


@pytest.mark.parametrize(
    "browser_name, hook, port", [("chromium", "input", "dport"), ("firefox", "output", "sport")]
)
def test_session_continues_in_tunnel_once_udp_is_blocked_in_one_direction(
    start_player, network, noise_clip, browser_name, hook, port
):
    player = start_player(browser_name, "round_trip_ms=20")
    transports = player.wait_for_pictures("webtransport")["transports"]
    network.root.filter_packets(hook, f"udp {port} 7401 drop")
    report = player.wait_for_pictures("webtransport")
    assert report["transports"] == transports, report["errors"]
    assert network.root.read_metric(ADMIN_URL, "quic_tunnels_total")[0] > 0
    assert_frames_are_intact(report, noise_clip)
