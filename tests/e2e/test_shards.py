"""Relays whose backbone runs on several threads, with several lanes to each neighbor."""

import re

from scenario_tools import assert_promises_held, write_small_scenario

THREAD_SETTINGS = [
    "--set=backbone.threads=3",
    "--set=backbone.dedicated_threads=true",
    "--set=backbone.lane_mbps=0.1",
]


def test_threads_and_lanes_keep_every_promise_under_faults(run_scenario, tmp_path):
    events = [
        'at_s = 4\ntype = "fail_link"\nsites = ["sin", "fra"]',
        'at_s = 7\ntype = "pause_site"\nsite = "cgk"\nduration_s = 1.5',
        'at_s = 11\ntype = "switch_publisher"\ngroup = "live"\nold_session = "sending"',
        'at_s = 14\ntype = "restart_site"\nsite = "lon"',
    ]
    # The paused site carries transit only.
    viewer_keys = 'mean_watch_s = 10.0\nsites = ["sin", "fra", "lon"]\n'
    scenario = write_small_scenario(tmp_path, 19, events, viewer_keys)

    report = run_scenario(scenario, "--state-dir", tmp_path / "state", *THREAD_SETTINGS)

    assert_promises_held(report)
    assert report["segments"]["replayed"] > 0
    metrics = (tmp_path / "state/sin-0/metrics.txt").read_text()
    assert "\nzephyr_backbone_threads 3\n" in metrics
    lane_bytes = re.findall(r'^zephyr_channel_sent_bytes_total{.*lane="1".*} (.+)', metrics, re.M)
    assert max(map(float, lane_bytes)) > 100_000
