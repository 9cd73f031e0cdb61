"""Deadlines on a link whose delay changes while a relay restarts."""

import time

from background_viewer import BackgroundViewer

SCENARIO = """
duration_s = 1
sites = [
  {name = "a", region = "east", latitude = 0, longitude = 0},
  {name = "b", region = "west", latitude = 0, longitude = 20},
]
links = [{sites = ["a", "b"], delay_ms = 20, capacity_mbps = 1000}]
"""
STREAM = "east.show"
# A delay of both directions becomes the base delay of new sessions within 30 s.
SYMMETRIC_DELAY_DURATION_S = 36


def test_frames_arrive_after_restarts_during_one_way_and_symmetric_delays(
    start_cluster, publish_stream, wait_until, tmp_path
):
    """The round trip's excess over the base delay must not count toward a frame's age."""
    scenario_path = tmp_path / "link.toml"
    scenario_path.write_text(SCENARIO)
    cluster = start_cluster(scenario_path)
    publish_stream(cluster.create_publish_url("a", STREAM))
    for delay_ms, is_one_way, duration_s in (
        (600, True, 5),
        (300, False, SYMMETRIC_DELAY_DURATION_S),
    ):
        cluster.apply_fault(
            type="set_link", sites=["a", "b"], delay_ms=delay_ms, one_way=is_one_way
        )
        time.sleep(duration_s)
        cluster.apply_fault(type="restart_node", site="b", node=0)
        time.sleep(4)
    viewer = BackgroundViewer(cluster, "b", STREAM)
    wait_until(lambda: viewer.arrival_times_s, timeout_s=8, description="a frame arrives at b")
    wait_until(lambda: len(viewer.arrival_times_s) >= 30, description="30 frames arrive at b")
