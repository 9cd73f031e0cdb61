"""A live upgrade from the previous release, node by node, and the refusal of older relays."""

import os
import subprocess
import time

import pytest
from control_client import ControlClient
from http_tools import fetch_json, fetch_status
from media_tools import decode_video, encode_clip
from releases import find_release
from restartable_deployment import deployment, encode_short_clip, ports  # noqa: F401
from scenario_tools import assert_promises_held, write_small_scenario

STREAM = "europe.show"
RESTART_INTERVAL_S = 5
NODES = [("sin", 0), ("fra", 1), ("cgk", 0), ("sin", 1), ("lon", 0), ("fra", 0)]


@pytest.fixture
def previous_binary():
    return find_release()


def test_rolling_upgrade_keeps_every_promise(run_scenario, previous_binary, tmp_path):
    events = [
        f'at_s = {3 + RESTART_INTERVAL_S * index}\ntype = "restart_node"\nsite = "{site}"\n'
        f"node = {node}\ngraceful = true"
        for index, (site, node) in enumerate(NODES)
    ]
    # While both versions run.
    events += [
        'at_s = 11\ntype = "fail_link"\nsites = ["sin", "fra"]',
        'at_s = 16\ntype = "switch_publisher"\ngroup = "live"\nold_session = "sending"',
        'at_s = 21\ntype = "replay"\ngroup = "live"',
    ]
    path = write_small_scenario(tmp_path, 34, events, "mean_watch_s = 10.0\n")
    text = path.read_text()
    for site in ("sin", "fra"):
        text = text.replace(f'\nname = "{site}"\n', f'\nname = "{site}"\nnodes = 2\n')
    path.write_text(text)

    report = run_scenario(path, "--upgrade-from", previous_binary)

    assert_promises_held(report)
    assert report["edge_failover_stall_ms"] == 0, "a graceful restart must excuse nothing"
    assert report["segments"]["replayed"] > report["segments"]["acknowledged"] / 2 > 0


def test_released_clients_work_across_both_versions(
    start_cluster, start_process, zephyr_binary, previous_binary, wait_until, tmp_path
):
    def get_executable(site):
        return os.readlink(f"/proc/{cluster.get_node(site)['pid']}/exe")

    def is_healthy(site):
        try:
            return fetch_status(cluster.get_node(site)["admin_url"] + "/healthz") == 200
        except OSError:
            return False

    cluster = start_cluster("small", "--upgrade-from", previous_binary)
    for site in ("sin", "lon"):
        cluster.apply_fault(type="restart_site", site=site)
        wait_until(lambda: is_healthy(site), description=f"{site} is healthy")
    assert get_executable("sin") == str(zephyr_binary.resolve())
    assert get_executable("fra") == str(previous_binary.resolve())

    def start_client(command, site, *arguments):
        edge = cluster.get_node(site)["native_address"]
        return start_process([previous_binary, command, STREAM, "--edge", edge, *arguments])

    clip = encode_clip(tmp_path / "clip.flv", "testsrc2", "160x90", 6)
    viewers = {s: start_client("watch", s, "-o", tmp_path / f"{s}.flv") for s in ("fra", "lon")}
    publisher = start_client("publish", "sin", clip, "--token", cluster.create_token(STREAM))
    assert publisher.wait(timeout=60) == 0

    replay_options = ["--token", cluster.run_command("token", "--replay", STREAM).strip()]
    expected_frames = decode_video(clip)
    for site, viewer in viewers.items():
        assert viewer.wait(timeout=60) == 0
        live_frames = decode_video(tmp_path / f"{site}.flv")
        assert len(live_frames) > len(expected_frames) / 3
        assert set(live_frames) <= set(expected_frames)
        replay_path = tmp_path / f"{site}-replay.flv"
        reader = start_client("replay", site, "-o", replay_path, *replay_options)
        assert reader.wait(timeout=60) == 0
        assert decode_video(replay_path) == expected_frames


def test_rolling_upgrade_of_one_region_keeps_recording(
    deployment, start_process, zephyr_binary, previous_binary, wait_until, tmp_path  # noqa: F811
):
    def build_command(binary, command, sites, *arguments):
        edges = [f"--edge={deployment.get_address(site, ports.NATIVE_PORT)}" for site in sites]
        token = deployment.create_token(STREAM, command).decode()
        return [binary, command, STREAM, *edges, "--token", token, *arguments]

    def upgrade_relay(site):
        deployment.processes[site].terminate()
        assert deployment.processes[site].wait(timeout=30) == 0
        deployment.start_relays([site])

    def replay_frames(binary, site):
        path = tmp_path / "replay.flv"
        assert start_process(build_command(binary, "replay", [site], "-o", path)).wait(60) == 0
        return decode_video(path)

    clip = encode_short_clip(tmp_path / "clip.flv", 16)
    deployment.write_topology({"europe": ["a", "b", "c"]})
    deployment.start_relays(binary=previous_binary)
    upgrade_relay("b")
    # The publisher moves from the previous release to this one, and back at the restart of "b".
    log_path = tmp_path / "publisher.log"
    with log_path.open("w") as log:
        publisher = start_process(build_command(zephyr_binary, "publish", "abc", clip), stderr=log)
    wait_until(lambda: "live at" in log_path.read_text(), description="the publisher is accepted")
    time.sleep(2)
    upgrade_relay("a")
    upgrade_relay("b")
    assert publisher.wait(timeout=60) == 0

    expected_frames = decode_video(clip)
    wait_until(lambda: replay_frames(zephyr_binary, "a")[-1] == expected_frames[-1])
    frames = replay_frames(zephyr_binary, "a")
    assert frames == expected_frames
    assert replay_frames(previous_binary, "c") == frames
    upgrade_relay("c")
    assert replay_frames(zephyr_binary, "c") == frames


def test_rolled_back_cell_lists_the_segments_of_upgraded_stores(
    deployment, previous_binary, tmp_path  # noqa: F811
):
    members, stores = ["a", "b", "c"], ["d", "e"]
    regions = {"europe": members, "asia": ["d"], "america": ["e"]}
    deployment.write_topology(regions, cells={region: members for region in regions})
    deployment.start_relays(binary=previous_binary)
    for site in members + stores:
        deployment.kill_relays([site])
        deployment.start_relays([site])
    # The token keeps both copies on stores that stay upgraded.
    token = subprocess.check_output(
        [deployment.binary, "token", "--publish", STREAM, "--record-regions", "asia,america"]
        + ["--key-file", deployment.directory / "token.key"],
        text=True,
    ).strip()
    clip = encode_short_clip(tmp_path / "clip.flv", 3)
    edge = deployment.get_address("d", ports.NATIVE_PORT)
    command = [deployment.binary, "publish", STREAM, clip, "--edge", edge, "--token", token]
    subprocess.run(command, check=True, timeout=60)
    segments = deployment.replay_segments("d", STREAM)
    assert len(segments) == 2

    for site in members:
        deployment.kill_relays([site])
        deployment.start_relays([site], binary=previous_binary)
        assert deployment.replay_segments("a", STREAM) == segments, f"after the rollback of {site}"


def test_deletion_works_with_one_upgraded_registrar(deployment, wait_until, tmp_path):  # noqa: F811
    deployment.write_topology({"europe": ["a", "b", "c", "d"]}, cells={"europe": ["a", "b", "c"]})
    deployment.start_relays(binary=find_release("0.4.0"))
    for site in ("c", "d"):
        deployment.kill_relays([site])
        deployment.start_relays([site])
    # The registrars that answer first, and so the releases in a quorum, vary between reads.
    streams = [f"{STREAM}-{index}" for index in range(40)]
    generations = deployment.publish_clip("d", streams, encode_short_clip(tmp_path / "clip.flv", 1))

    client = ControlClient(deployment.get_admin_url("d"))
    first_path = f"/v1/streams/{streams.pop()}/recordings"
    wait_until(lambda: client.send_request("DELETE", first_path)[0] == 200, 20, "a catalog quorum")
    for stream in streams:
        reply = client.call_operation("DELETE", f"/v1/streams/{stream}/recordings")
        assert reply["last_generation"] == generations[stream]


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
def test_relay_of_an_unsupported_release_is_refused(deployment, wait_until, version):  # noqa: F811
    deployment.write_topology({"europe": ["a", "b"]}, cells={"europe": ["a"]})
    deployment.launch_relays(["b"], binary=find_release(version))
    deployment.launch_relays(["a"])

    message = "refusing the relay b/0, which runs release 0.3.0 or older"
    wait_until(lambda: message in deployment.read_log("a"))
    sites = fetch_json(deployment.get_admin_url("a") + "/v1/network")["sites"]
    assert {site["name"]: site["nodes"][0]["alive"] for site in sites} == {"a": True, "b": False}


def test_second_upgrade_uses_the_topology_of_the_rollback(deployment, wait_until):  # noqa: F811
    regions = {"asia": ["a", "b"], "europe": ["c"]}
    deployment.write_topology(regions)
    deployment.start_relays(binary=find_release("0.3.1"))
    deployment.kill_relays(["a"])
    deployment.start_relays(["a"])
    wait_until((deployment.get_data_directory("a") / "configuration.bin").exists)

    deployment.kill_relays()
    deployment.write_topology(regions | {"america": ["d"]})
    deployment.start_relays(binary=find_release("0.3.1"))
    deployment.kill_relays(["a"])
    deployment.launch_relays(["a"])
    wait_until(lambda: "listens on" in deployment.read_log("a"))
    sites = fetch_json(deployment.get_admin_url("a") + "/v1/network")["sites"]
    assert len(sites) == 4
    wait_until(lambda: deployment.is_healthy("a"))
