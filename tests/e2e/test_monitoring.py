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
    case_path = tmp_path / "case.json"
    case_path.write_text(json.dumps({"rule_files": [str(ALERT_RULES)], "tests": [case]}))
    assert subprocess.run([PROMTOOL, "test", "rules", case_path]).returncode == 0
