"""A live upgrade from each earlier release, node by node."""

import os

from http_tools import fetch_status
from media_tools import decode_video, encode_clip
from scenario_tools import assert_promises_held, write_small_scenario

STREAM = "europe.show"
RESTART_INTERVAL_S = 5
NODES = [("sin", 0), ("fra", 1), ("cgk", 0), ("sin", 1), ("lon", 0), ("fra", 0)]


def test_rolling_upgrade_keeps_every_promise(run_scenario, earlier_binary, tmp_path):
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

    report = run_scenario(path, "--upgrade-from", earlier_binary)

    assert_promises_held(report)
    assert report["edge_failover_stall_ms"] == 0, "a graceful restart must excuse nothing"
    assert report["segments"]["replayed"] > report["segments"]["acknowledged"] / 2 > 0


def test_released_clients_work_across_both_versions(
    start_cluster, start_process, zephyr_binary, earlier_binary, released_binary, wait_until,
    tmp_path
):
    def get_executable(site):
        return os.readlink(f"/proc/{cluster.get_node(site)['pid']}/exe")

    def is_healthy(site):
        try:
            return fetch_status(cluster.get_node(site)["admin_url"] + "/healthz") == 200
        except OSError:
            return False

    cluster = start_cluster("small", "--upgrade-from", earlier_binary)
    for site in ("sin", "lon"):
        cluster.apply_fault(type="restart_site", site=site)
        wait_until(lambda: is_healthy(site), description=f"{site} is healthy")
    assert get_executable("sin") == str(zephyr_binary.resolve())
    assert get_executable("fra") == str(earlier_binary.resolve())

    def start_client(command, site, *arguments):
        edge = cluster.get_node(site)["native_address"]
        return start_process([earlier_binary, command, STREAM, "--edge", edge, *arguments])

    clip = encode_clip(tmp_path / "clip.flv", "testsrc2", "160x90", 6)
    viewers = {s: start_client("watch", s, "-o", tmp_path / f"{s}.flv") for s in ("fra", "lon")}
    publisher = start_client("publish", "sin", clip, "--token", cluster.create_token(STREAM))
    assert publisher.wait(timeout=60) == 0

    # Recordings have needed a token since 0.3.0.
    replay_options = ["--token", cluster.run_command("token", "--replay", STREAM).strip()]
    replay_options = [] if earlier_binary == released_binary else replay_options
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
