"""Stream names with the same 64-bit id, on real relays."""

import hashlib
import json
import subprocess

import pytest
from http_tools import read_metrics
from media_tools import FFMPEG, FlvViewer
from replay_tools import fetch_playlist

NAMES_IN_TWO_CELLS = ("europe.2a25b54e61ed8bd2", "asia.3f90a97e02c301af")
NAMES_IN_ONE_CELL = ("e2cd405791ee6d82", "ffd3356230bef6c1")
SCENARIO = """duration_s = 60
sites = [{name = "fra", region = "europe", latitude = 50, longitude = 9},
         {name = "sin", region = "asia", latitude = 1, longitude = 104},
         {name = "cgk", region = "asia", latitude = -6, longitude = 107}]
links = [{sites = ["fra", "sin"], delay_ms = 20, capacity_mbps = 100},
         {sites = ["sin", "cgk"], delay_ms = 5, capacity_mbps = 100}]
"""


@pytest.mark.parametrize(
    ("names", "ending_order"),
    [(NAMES_IN_TWO_CELLS, (0, 1)), (NAMES_IN_TWO_CELLS, (1, 0)), (NAMES_IN_ONE_CELL, (0, 1))],
)
def test_one_worker_serves_both_names(
    start_cluster, start_process, wait_until, tmp_path, names, ending_order
):
    assert len({hashlib.sha256(name.encode()).digest()[:8] for name in names}) == 1
    (scenario_path := tmp_path / "scenario.toml").write_text(SCENARIO)
    cluster = start_cluster(scenario_path, "--set=edge.workers=1")
    viewers = [FlvViewer(cluster, "cgk", name) for name in names]
    encoder = "-c:v libx264 -preset ultrafast -tune zerolatency -g 15 -f flv".split()
    publishers = {}
    # The second name starts while the viewer of the first still waits.
    for index, site, size in [(1, "fra", "160x90"), (0, "sin", "320x180")]:
        publishers[index] = start_process(
            [*FFMPEG, "-re", "-f", "lavfi", "-i", f"testsrc=s={size}:r=15", *encoder]
            + [cluster.create_publish_url(site, names[index])]
        )
        viewers[index].read_video_frames(15)
    for _ in range(3):
        for viewer in viewers:
            viewer.read_video_frames(15)
    assert [len(viewer.video_records) for viewer in viewers] == [1, 1]
    assert viewers[0].video_records != viewers[1].video_records
    assert read_metrics(cluster.get_node("cgk")["admin_url"])["edge_viewers"] == 2

    urls = [cluster.get_replay_url("cgk", name) for name in names]
    for index in ending_order:
        assert "#EXT-X-ENDLIST" not in wait_until(lambda: fetch_playlist(urls[index]))
        publishers[index].terminate()
        wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(urls[index]))
    command = "ffprobe -v error -show_entries frame=width -of json".split()
    for url, width in zip(urls, (320, 160)):
        frames = json.loads(subprocess.check_output([*command, url]))["frames"]
        assert len(frames) >= 60 and {frame["width"] for frame in frames} == {width}
