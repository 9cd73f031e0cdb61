"""The code across paths on real relays, during a live upgrade from the last release."""

import re

from releases import find_release
from scenario_tools import assert_promises_held

# Three paths from src to dst, each with one link that loses in long bursts.
SCENARIO = """
duration_s = 26
sites = [
  {name = "src", region = "west", latitude = 0, longitude = 0},
  {name = "new", region = "west", latitude = 0, longitude = 10},
  {name = "old", region = "west", latitude = 10, longitude = 0},
  {name = "dst", region = "east", latitude = 0, longitude = 100},
]
links = [
  {sites = ["src", "new"], delay_ms = 10, capacity_mbps = 200},
  {sites = ["src", "old"], delay_ms = 15, capacity_mbps = 200},
  {sites = ["src", "dst"], delay_ms = 80, loss_percent = 4, loss_burst_ms = 8, capacity_mbps = 200},
  {sites = ["new", "dst"], delay_ms = 85, loss_percent = 4, loss_burst_ms = 8, capacity_mbps = 200},
  {sites = ["old", "dst"], delay_ms = 85, loss_percent = 4, loss_burst_ms = 8, capacity_mbps = 200},
]
publishers = [{group = "live", count = 10, sites = ["src"], start_s = 6, record = false}]
viewers = [{group = "live", count = 30, sites = ["dst"], start_s = 7}]
events = [
  {at_s = 0, type = "restart_site", site = "src"},
  {at_s = 2, type = "restart_site", site = "dst"},
  {at_s = 11, type = "restart_site", site = "new", graceful = true},
]
"""


def test_codes_across_both_releases(run_scenario, tmp_path):
    def read_metric(site, name):
        text = (tmp_path / f"state/{site}-0/metrics.txt").read_text()
        return float(re.search(rf"^zephyr_{name} (\S+)$", text, re.MULTILINE)[1])

    path = tmp_path / "scenario.toml"
    path.write_text(SCENARIO)

    report = run_scenario(
        path, "--upgrade-from", find_release(), "--state-dir", tmp_path / "state"
    )

    assert_promises_held(report)
    assert read_metric("src", "path_code_parity_bytes_total") > 0
    assert read_metric("dst", "path_code_recovered_packets_total") > 0
    assert read_metric("dst", "path_code_malformed_packets_total") == 0
    assert read_metric("old", 'forwarding_dropped_packets_total{reason="malformed"}') == 0
