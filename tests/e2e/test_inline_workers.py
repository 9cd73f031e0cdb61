"""Relays whose control thread runs the edge workers."""

import re

import pytest

from scenario_tools import assert_promises_held, write_small_scenario

FAULT_EVENTS = [
    'at_s = 4\ntype = "fail_link"\nsites = ["sin", "fra"]',
    'at_s = 7\ntype = "switch_publisher"\ngroup = "live"\nold_session = "sending"',
]


def read_inline_iteration_count(node_directory):
    metrics = (node_directory / "metrics.txt").read_text()
    return float(re.search(r"^zephyr_edge_inline_iterations_total (.+)", metrics, re.M)[1])


def write_many_streams_scenario(directory, duration_s, events):
    """Each of sin and fra exchanges about 3,000 frames per second with its workers."""
    scenario = write_small_scenario(directory, duration_s, events, 'sites = ["sin", "fra"]\n')
    text = scenario.read_text().replace("count = 6\n", "count = 80\n")
    text = text.replace("count = 24\n", "count = 200\n").replace("[200, 400]", "[30, 60]")
    scenario.write_text("shared_connections = true\n" + text)
    return scenario


def test_inline_workers_keep_every_promise_under_faults(run_scenario, tmp_path):
    scenario = write_many_streams_scenario(tmp_path, 12, FAULT_EVENTS)

    report = run_scenario(scenario, "--state-dir", tmp_path / "state", "--set=edge.workers=2")

    assert_promises_held(report)
    assert report["segments"]["replayed"] > 0
    assert read_inline_iteration_count(tmp_path / "state/sin-0") > 100


@pytest.mark.parametrize("worker_count, frame_rate", [(2, 10), (6, 30)])
def test_workers_do_not_run_inline_under_light_load(
    run_scenario, tmp_path, worker_count, frame_rate
):
    """The threshold is a rate for each worker, so both cases have the same load for each."""
    scenario = write_small_scenario(tmp_path, 12, FAULT_EVENTS)
    text = scenario.read_text().replace("[[publishers]]", f"[[publishers]]\nfps = {frame_rate}")
    scenario.write_text(text)

    run_scenario(scenario, "--state-dir", tmp_path / "state", f"--set=edge.workers={worker_count}")

    for site in ("cgk", "sin", "fra", "lon"):
        assert read_inline_iteration_count(tmp_path / f"state/{site}-0") == 0, site


@pytest.mark.parametrize("setting", ["edge.inline_interval_ms=0", "edge.write_delay_ms=0"])
def test_setting_disables_inline_workers(run_scenario, tmp_path, setting):
    scenario = write_many_streams_scenario(tmp_path, 6, [])

    run_scenario(scenario, "--state-dir", tmp_path / "state", f"--set={setting}")

    assert read_inline_iteration_count(tmp_path / "state/sin-0") == 0
