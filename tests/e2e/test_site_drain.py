"""`zephyr site drain` moves the connected native clients of a site."""

import re
import subprocess
import time

import pytest
from background_viewer import BackgroundViewer
from http_tools import read_metrics
from known_issue import check_promise, expect_known_issue
from restartable_deployment import encode_short_clip

STREAM = "show"
SCENARIO = """duration_s = 60
sites = [{name = "fra", region = "europe", latitude = 50, longitude = 9},
         {name = "lon", region = "europe", latitude = 51, longitude = 0}]
links = [{sites = ["fra", "lon"], delay_ms = 5, capacity_mbps = 100}]
"""
THREE_SITE_SCENARIO = """duration_s = 60
sites = [{name = "fra", region = "europe", latitude = 50, longitude = 9},
         {name = "ams", region = "europe", latitude = 52, longitude = 5},
         {name = "lon", region = "europe", latitude = 51, longitude = 0}]
links = [{sites = ["fra", "lon"], delay_ms = 5, capacity_mbps = 100},
         {sites = ["fra", "ams"], delay_ms = 5, capacity_mbps = 100},
         {sites = ["ams", "lon"], delay_ms = 5, capacity_mbps = 100}]
"""


def count_video_frames(path):
    command = "ffprobe -v error -select_streams v -show_entries packet=size -of csv".split()
    return subprocess.check_output([*command, path]).count(b"packet,")


def test_native_clients_leave_a_drained_site_without_losing_a_frame(
    dedicated_cores, start_cluster, start_process, wait_until, zephyr_binary, tmp_path
):
    (scenario_path := tmp_path / "scenario.toml").write_text(SCENARIO)
    clip, output = encode_short_clip(tmp_path / "clip.flv", 10), tmp_path / "output.flv"
    cluster = start_cluster(scenario_path)
    node = cluster.get_node("lon")
    edge_option = ["--edge", node["native_address"]]

    def count_clients(site):
        metrics = read_metrics(cluster.get_node(site)["admin_url"])
        return metrics["edge_viewers"], metrics["edge_publishers"]

    viewer = start_process([zephyr_binary, "watch", STREAM, "-o", output, *edge_option])
    wait_until(lambda: count_clients("lon") == (1, 0))
    token_option = ["--token", cluster.create_token(STREAM)]
    publisher = start_process([zephyr_binary, "publish", STREAM, clip, *edge_option, *token_option])
    wait_until(lambda: count_clients("lon") == (1, 1))
    command = [zephyr_binary, "site", "drain", "lon", "--admin-url", node["admin_url"]]
    subprocess.run(command, check=True)
    wait_until(lambda: (count_clients("fra"), count_clients("lon")) == ((1, 1), (0, 0)))
    assert (publisher.wait(30), viewer.wait(30)) == (0, 0)
    assert count_video_frames(output) == count_video_frames(clip)


@pytest.mark.parametrize("is_drained", [True, False])
def test_removal_of_a_site_costs_its_publisher_no_frame(
    dedicated_cores, start_cluster, start_process, wait_until, zephyr_binary, tmp_path, is_drained
):
    (scenario_path := tmp_path / "scenario.toml").write_text(THREE_SITE_SCENARIO)
    clip, output = encode_short_clip(tmp_path / "clip.flv", 15), tmp_path / "output.flv"
    cluster = start_cluster(scenario_path)
    fra, lon = cluster.get_node("fra"), cluster.get_node("lon")

    def run_admin_command(*arguments):
        command = [zephyr_binary, *arguments, "--admin-url", fra["admin_url"]]
        return subprocess.check_output(command, text=True)

    watch_command = [zephyr_binary, "watch", STREAM, "-o", output, "--edge", fra["native_address"]]
    viewer = start_process(watch_command)
    wait_until(lambda: read_metrics(fra["admin_url"])["edge_viewers"] == 1)
    options = ["--edge", lon["native_address"], "--edge", fra["native_address"]]
    options += ["--token", cluster.create_token(STREAM)]
    publisher = start_process([zephyr_binary, "publish", STREAM, clip, *options])
    wait_until(lambda: read_metrics(lon["admin_url"])["edge_publishers"] == 1)
    if is_drained:
        run_admin_command("site", "drain", "lon")
        wait_until(lambda: read_metrics(lon["admin_url"])["edge_publishers"] == 0)

    tables = re.split(r"(?m)^(?=\[\[)", run_admin_command("topology", "show"))
    text = "".join(table for table in tables if "'lon" not in table)
    (topology_path := tmp_path / "next.toml").write_text(text)
    assert "remove site lon" in run_admin_command("topology", "apply", topology_path)
    assert publisher.poll() is None
    assert (publisher.wait(30), viewer.wait(30)) == (0, 0)
    assert count_video_frames(output) == count_video_frames(clip)


@expect_known_issue("HTTP-FLV has no message that moves a player")
def test_removal_of_a_site_costs_its_flv_viewer_no_frame(
    start_cluster, start_process, wait_until, zephyr_binary, tmp_path
):
    (scenario_path := tmp_path / "scenario.toml").write_text(THREE_SITE_SCENARIO)
    clip = encode_short_clip(tmp_path / "clip.flv", 60)
    cluster = start_cluster(scenario_path)
    fra = cluster.get_node("fra")

    def run_topology_command(*arguments):
        command = [zephyr_binary, "topology", *arguments, "--admin-url", fra["admin_url"]]
        return subprocess.check_output(command, text=True)

    options = ["--edge", fra["native_address"], "--token", cluster.create_token(STREAM)]
    publisher = start_process([zephyr_binary, "publish", STREAM, clip, "--no-record", *options])
    viewer = BackgroundViewer(cluster, "lon", STREAM)
    wait_until(lambda: viewer.arrival_times_s)
    tables = re.split(r"(?m)^(?=\[\[)", run_topology_command("show"))
    text = "".join(table for table in tables if "'lon" not in table)
    (topology_path := tmp_path / "next.toml").write_text(text)
    assert "remove site lon" in run_topology_command("apply", topology_path)
    time.sleep(5)
    assert publisher.poll() is None
    stall_s = time.monotonic() - viewer.arrival_times_s[-1]
    check_promise(stall_s < 1, f"the last frame arrived {stall_s:.1f} s ago")
