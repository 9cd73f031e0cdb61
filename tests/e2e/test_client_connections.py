"""The connections of the clients of `zephyr run`."""

import re

import pytest
from scenario_tools import assert_promises_held, write_small_scenario
from test_tls import write_certificate


@pytest.mark.parametrize("uses_tls", [False, True])
def test_clients_with_own_connections_fail_over(run_scenario, tmp_path, uses_tls):
    scenario = write_small_scenario(tmp_path, 10, ['at_s = 5\ntype = "restart_site"\nsite = "lon"'])
    options = ["--state-dir", tmp_path / "state"]
    if uses_tls:
        write_certificate(tmp_path / "tls.pem")
        options += ["--tls-certificate", tmp_path / "tls.pem"]

    report = run_scenario(scenario, *options)

    assert_promises_held(report)
    assert report["clients"]["max_subscriptions_per_connection"] == 1
    assert report["clients"]["connections"] > report["clients"]["subscriptions"]
    log = (tmp_path / "state/sin-0/relay.log").read_text()
    assert bool(re.search(r"native-TLS [1-9]", log)) == uses_tls
    assert bool(re.search(r"native [1-9]", log)) != uses_tls


def test_scenario_shares_connections_without_an_option(run_scenario, tmp_path):
    scenario = write_small_scenario(tmp_path, 10, [])
    scenario.write_text("shared_connections = true\n" + scenario.read_text())

    report = run_scenario(scenario)

    assert report["clients"]["connections"] < report["clients"]["subscriptions"]


def test_clients_with_shared_connections_fail_over(run_scenario, tmp_path):
    scenario = write_small_scenario(tmp_path, 10, ['at_s = 5\ntype = "restart_site"\nsite = "lon"'])

    report = run_scenario(scenario, "--shared-connections")

    assert_promises_held(report)
    assert report["clients"]["max_subscriptions_per_connection"] > 1
