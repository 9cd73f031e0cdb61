"""`zephyr publish` behind an uplink that is slower than its source."""

import json
import re
import subprocess
import time

import pytest
from media_tools import decode_video
from scenario_tools import resolve_scenario

pytest_plugins = ["network_fixtures"]


@pytest.fixture
def nodes(zephyr_binary, network, wait_until, tmp_path):
    """The entries of cluster.json, for a cluster in the test's network namespace."""
    process = network.root.start_process(
        [zephyr_binary, "up", resolve_scenario("small"), "--state-dir", tmp_path]
        + ["--set=auth.anonymous_publish=true"]
    )
    wait_until((tmp_path / "cluster.json").exists, timeout_s=90)
    yield json.loads((tmp_path / "cluster.json").read_text())["nodes"]
    process.terminate()
    process.wait(timeout=30)


@pytest.mark.parametrize("transport", ["tcp", "quic"])
def test_drops_are_logged_and_reported_and_the_recording_is_complete(
    zephyr_binary, network, nodes, noise_clip, tmp_path, transport
):
    edge = f"--edge={nodes[0]['native_address']}"
    viewer = network.root.start_process(
        [zephyr_binary, "watch", "show", edge, "-o", tmp_path / "live.flv"],
        stderr=subprocess.PIPE,
        text=True,
    )
    publisher = network.root.start_process(
        [zephyr_binary, "shape", "--set=round_trip_ms=60", "--set=uplink_mbps=0.8", "--"]
        + [zephyr_binary, "publish", "show", noise_clip, edge, f"--transport={transport}"],
        stderr=subprocess.PIPE,
        text=True,
    )
    publisher_log = publisher.communicate(timeout=120)[1]
    assert publisher.returncode == 0, publisher_log
    assert "degraded: the uplink cannot carry every frame in time" in publisher_log
    summary = re.search(r"(\d+) of 100 video frames and .* were sent live", publisher_log)
    assert 0 < int(summary[1]) < 100
    assert re.search(r"[1-9]\d* in gaps", viewer.communicate(timeout=60)[1])

    expected_frames = decode_video(noise_clip)
    remaining_frames = iter(expected_frames)
    assert all(frame in remaining_frames for frame in decode_video(tmp_path / "live.flv"))
    network.root.run_command([zephyr_binary, "replay", "show", edge, "-o", tmp_path / "replay.flv"])
    assert decode_video(tmp_path / "replay.flv") == expected_frames


@pytest.mark.parametrize("transport", ["tcp", "quic"])
def test_lone_relay_records_dropped_frames(
    zephyr_binary, network, start_lone_relay, wait_until, noise_clip, tmp_path, transport
):
    relay = start_lone_relay(network.root, "auth.anonymous_replay=true")
    wait_until(lambda: "has recovered" in relay.read_log(), description="the relay accepts claims")
    edge = f"--edge={relay.get_address('native')}"
    publisher = network.root.start_process(
        [zephyr_binary, "shape", "--set=round_trip_ms=60", "--set=uplink_mbps=0.8", "--"]
        + [zephyr_binary, "publish", "show", noise_clip, edge, f"--transport={transport}"],
        stderr=subprocess.PIPE,
        text=True,
    )
    publisher_log = publisher.communicate(timeout=120)[1]
    assert publisher.returncode == 0, publisher_log
    assert int(re.search(r"(\d+) of 100 video frames and .* sent live", publisher_log)[1]) < 100
    replay_path, expected_frames = tmp_path / "replay.flv", decode_video(noise_clip)

    def is_recorded_whole():
        replay = network.root.start_process(
            [zephyr_binary, "replay", "show", edge, "-o", replay_path]
        )
        return replay.wait(30) == 0 and decode_video(replay_path) == expected_frames

    wait_until(is_recorded_whole, timeout_s=15, description="every frame is recorded")


def test_lone_relay_records_the_frames_of_an_outage(
    zephyr_binary, network, start_lone_relay, wait_until, noise_clip, tmp_path
):
    relay = start_lone_relay(network.root, "auth.anonymous_replay=true")
    wait_until(lambda: "has recovered" in relay.read_log(), description="the relay accepts claims")
    edge = f"--edge={relay.get_address('native')}"
    log_path, replay_path = tmp_path / "publisher.log", tmp_path / "replay.flv"
    with log_path.open("w") as log:
        publisher = network.root.start_process(
            [zephyr_binary, "publish", "show", noise_clip, edge], stderr=log
        )
    wait_until(lambda: "live at" in log_path.read_text(), description="the publisher is accepted")
    network.root.run_command(["ip", "link", "set", "lo", "down"])
    time.sleep(4)
    network.root.run_command(["ip", "link", "set", "lo", "up"])
    assert publisher.wait(120) == 0, log_path.read_text()
    network.root.run_command([zephyr_binary, "replay", "show", edge, "-o", replay_path])
    assert decode_video(replay_path) == decode_video(noise_clip)
