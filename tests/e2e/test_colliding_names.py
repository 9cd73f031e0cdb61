"""Stream names with the same 64-bit id, on real relays."""

import hashlib

from http_tools import read_metrics
from media_tools import FFMPEG, FlvViewer

NAMES = ("europe.2a25b54e61ed8bd2", "asia.3f90a97e02c301af")
SCENARIO = """duration_s = 60
sites = [{name = "fra", region = "europe", latitude = 50, longitude = 9},
         {name = "sin", region = "asia", latitude = 1, longitude = 104},
         {name = "cgk", region = "asia", latitude = -6, longitude = 107}]
links = [{sites = ["fra", "sin"], delay_ms = 20, capacity_mbps = 100},
         {sites = ["sin", "cgk"], delay_ms = 5, capacity_mbps = 100}]
"""


def test_one_worker_serves_both_names(start_cluster, start_process, tmp_path):
    assert len({hashlib.sha256(name.encode()).digest()[:8] for name in NAMES}) == 1
    (scenario_path := tmp_path / "scenario.toml").write_text(SCENARIO)
    cluster = start_cluster(scenario_path, "--set=edge.workers=1")
    viewers = [FlvViewer(cluster, "cgk", name) for name in NAMES]
    encoder = "-c:v libx264 -preset ultrafast -tune zerolatency -g 15 -f flv".split()
    # The second name starts while the viewer of the first still waits.
    for index, site, size in [(1, "fra", "160x90"), (0, "sin", "320x180")]:
        start_process(
            [*FFMPEG, "-re", "-f", "lavfi", "-i", f"testsrc=s={size}:r=15", *encoder]
            + [cluster.create_publish_url(site, NAMES[index])]
        )
        viewers[index].read_video_frames(15)
    for _ in range(3):
        for viewer in viewers:
            viewer.read_video_frames(15)
    assert [len(viewer.video_records) for viewer in viewers] == [1, 1]
    assert viewers[0].video_records != viewers[1].video_records
    assert read_metrics(cluster.get_node("cgk")["admin_url"])["edge_viewers"] == 2
