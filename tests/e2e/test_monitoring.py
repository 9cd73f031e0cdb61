"""The Prometheus metrics of real relays, and the alert rules that read them."""

import json
import re
import subprocess

import pytest
from http_tools import fetch_url
from scenario_tools import SOURCE_DIRECTORY

PROMTOOL = SOURCE_DIRECTORY / "build/tools/usr/bin/promtool"
ALERT_RULES = SOURCE_DIRECTORY / "packaging/alerts.yml"


def test_metrics_pass_promtool_and_cover_the_alert_rules(start_cluster):
    cluster = start_cluster("small")
    names = set()
    for node in cluster.list_nodes():
        metrics = fetch_url(f"{node['admin_url']}/metrics")[1]
        subprocess.run([PROMTOOL, "check", "metrics"], input=metrics, check=True)
        names |= set(re.findall(r"^zephyr_\w+", metrics.decode(), re.MULTILINE))
    assert set(re.findall(r"zephyr_\w+", ALERT_RULES.read_text())) - names == set()


@pytest.mark.parametrize(("control_seconds", "alert_count"), [(3, 0), (14, 1)])
def test_control_thread_alert_ignores_backbone_threads(tmp_path, control_seconds, alert_count):
    series = {"core_busy_seconds_total": 30, "control_busy_seconds_total": control_seconds}
    check_alert_count(tmp_path, series, alert_count)


@pytest.mark.parametrize(("gaps_per_interval", "alert_count"), [(5, 0), (20, 1)])
def test_deadline_alert_fires_above_one_percent(tmp_path, gaps_per_interval, alert_count):
    series = {"egress_frames_total": 1000, "egress_gap_frames_total": gaps_per_interval}
    check_alert_count(tmp_path, series, alert_count)


@pytest.mark.parametrize(("overdue_per_thousand", "alert_count"), [(5, 0), (1000, 1)])
def test_alert_fires_for_overdue_streams_without_gaps(tmp_path, overdue_per_thousand, alert_count):
    series = {"edge_streams": 1000, "edge_overdue_streams": overdue_per_thousand}
    check_alert_count(tmp_path, series, alert_count)


@pytest.mark.parametrize(("increment", "alert_count"), [(1, 0), (0, 1)])
def test_alert_fires_for_one_cell_without_quorum(tmp_path, increment, alert_count):
    series = {
        "session_isolated": 0,
        'registrar_quorum_reachable{region="asia"}': 1,
        'registrar_quorum_reachable{region="europe"}': increment,
    }
    check_alert_count(tmp_path, series, alert_count, "single_publisher")


def build_disk_series(free_gb, retention_h, retention_gb=0):
    """A store with 100 GB that writes 10 GB an hour, and reserves 1 GB."""
    return {
        "written_bytes_total": f"0+{10e9 / 60}x480",
        "stored_bytes": "100e9x480",
        "disk_free_bytes": f"{free_gb}e9x480",
        "disk_reserved_bytes": "1e9x480",
        "retention_seconds": f"{retention_h * 3600}x480",
        "retention_bytes": f"{retention_gb}e9x480",
    }


@pytest.mark.parametrize(
    ("series", "expected_alert"),
    [
        ({"single_region_segments": "0x460 3x20"}, "ZephyrSegmentsHaveOneCopy"),
        ({"single_region_segments": "0x475 3x5"}, None),
        ({"unrepairable_segments": "0x460 1x20"}, "ZephyrSegmentsUnrepairable"),
        ({"unrepairable_segments": "0x480"}, None),
        ({"missing_segments": "0x460 1x20"}, "ZephyrSegmentsMissing"),
        (
            {"refused_writes_total": "0x478 1x2", "refused_chunks_total": "0x480"},
            "ZephyrSegmentsRefused",
        ),
        (
            {"refused_writes_total": "0x480", "refused_chunks_total": "0x478 1x2"},
            "ZephyrSegmentsRefused",
        ),
        ({"refused_writes_total": "0x400 9x80", "refused_chunks_total": "0x480"}, None),
        ({"dropped_segments_total": "0x478 8x2"}, "ZephyrSegmentsNotDurable"),
        ({"recovered_recordings": "0x478 1x2"}, "ZephyrRecordingsRecovered"),
        ({"recovered_recordings": "1x478 0x2"}, None),
        (build_disk_series(free_gb=620, retention_h=72), "ZephyrDiskFillsBeforeRetention"),
        (build_disk_series(free_gb=622, retention_h=72), None),
        (build_disk_series(free_gb=200, retention_h=72, retention_gb=250), None),
        (build_disk_series(200, 72, retention_gb=350), "ZephyrDiskFillsBeforeRetention"),
        (build_disk_series(free_gb=700, retention_h=0), "ZephyrDiskFillsBeforeRetention"),
        (build_disk_series(free_gb=730, retention_h=0), None),
    ],
)
def test_storage_alerts(tmp_path, series, expected_alert):
    """Each series has one sample a minute for 8 h."""
    samples = [{"labels": f'{{alertname="{expected_alert}"}}', "value": 1}]
    query = 'count by (alertname) (ALERTS{alertstate="firing"})'
    case = {
        "interval": "1m",
        "input_series": [
            {"series": f'zephyr_storage_{name}{{instance="a"}}', "values": values}
            for name, values in series.items()
        ],
        "promql_expr_test": [
            {"expr": query, "eval_time": "8h", "exp_samples": samples if expected_alert else []}
        ],
    }
    run_rule_test(tmp_path, case)


def check_alert_count(tmp_path, increments, alert_count, promise="deadline"):
    """Each counter of increments rises by its value every 15 s."""
    query = f'count(ALERTS{{promise="{promise}", alertstate="firing"}}) or vector(0)'
    case = {
        "interval": "15s",
        "input_series": [
            {"series": f"zephyr_{name}", "values": f"0+{increment}x20"}
            for name, increment in increments.items()
        ],
        "promql_expr_test": [
            {"expr": query, "eval_time": "4m", "exp_samples": [{"value": alert_count}]}
        ],
    }
    run_rule_test(tmp_path, case)


def run_rule_test(tmp_path, case):
    case_path = tmp_path / "case.json"
    case_path.write_text(json.dumps({"rule_files": [str(ALERT_RULES)], "tests": [case]}))
    assert subprocess.run([PROMTOOL, "test", "rules", case_path]).returncode == 0
