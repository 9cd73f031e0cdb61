"""`zephyr run` across machines, each of which is a network namespace behind one router."""

import json
import signal
import time

import pytest

pytest_plugins = ["network_fixtures"]

SITES = """
sites = [{name = "sin", region = "asia", latitude = 1, longitude = 104, nodes = 2},
         {name = "fra", region = "europe", latitude = 50, longitude = 9, nodes = 2}]
links = [{sites = ["sin", "fra"], delay_ms = 20, capacity_mbps = 100}]
"""
START_DELAY_S = 10


class MultiHostRun:
    """The clients run on the hosts 0 and 1, and the relays on the hosts 2 to 5."""

    def __init__(self, network, zephyr_binary, directory, scenario_text):
        router = network.add_router()
        self.hosts = [network.add_host() for _ in range(6)]
        for host in self.hosts:
            network.connect_hosts(router, host)
        (directory / "scenario.toml").write_text(scenario_text)
        (directory / "secret").write_text("0123456789abcdef" * 2)
        self.report_path = directory / "report.json"
        self.start_time = time.time() + START_DELAY_S
        suffixes = ["", "", "=sin/0", "=sin/1", "=fra/0", "=fra/1"]
        entries = [f"10.0.{number}.2{suffix}" for number, suffix in enumerate(suffixes, 1)]
        command = [zephyr_binary, "run", directory / "scenario.toml", "--report", self.report_path]
        command += ["--hosts", ",".join(entries), "--client-hosts", "2"]
        command += ["--secret-file", directory / "secret", "--start-time", str(self.start_time)]
        self.runners = [
            host.start_process(
                command
                + ["--host-index", str(index), "--history", directory / f"{index}.history"]
                + ["--state-dir", directory / f"state-{index}"]
            )
            for index, host in enumerate(self.hosts)
        ]

    def sleep_until(self, run_time_s):
        time.sleep(max(0, self.start_time + run_time_s - time.time()))

    def wait_for_report(self):
        exit_codes = [runner.wait(timeout=120) for runner in self.runners]
        assert exit_codes[1:] == [0] * 5
        return json.loads(self.report_path.read_text()) | {"exit_code": exit_codes[0]}


@pytest.fixture
def start_run(network, zephyr_binary, tmp_path):
    return lambda text: MultiHostRun(network, zephyr_binary, tmp_path, SITES + text)


def list_hosts_with_long_stalls(report, key):
    return [
        host["index"]
        for host in report["hosts"]
        if any(stall["length_ms"] > 1400 for stall in host[key])
    ]


def test_stall_of_client_host_breaks_only_the_first_verdict(start_run, dedicated_cores):
    run = start_run(
        """
        duration_s = 10
        publishers = [{group = "live", count = 6, bitrate_kbps = 200, record = false}]
        viewers = [{group = "live", count = 20}]
        """
    )
    run.sleep_until(4)
    run.runners[1].send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    run.runners[1].send_signal(signal.SIGCONT)
    report = run.wait_for_report()
    assert list_hosts_with_long_stalls(report, "processor_stalls") == [1]
    assert (report["exit_code"], report["promises"]["stall"]) == (2, False)
    second_verdict = report["without_client_stalls"]
    assert all(second_verdict["promises"].values()), second_verdict["violations"][:10]
    assert second_verdict["frames"]["expected"] > 2000


def test_clients_fail_over_from_relay_host_without_network(start_run, dedicated_cores):
    run = start_run(
        """
        duration_s = 8
        [[publishers]]
        group = "live"
        count = 8
        sites = ["sin"]
        bitrate_kbps = 200
        record = false
        [[viewers]]
        group = "live"
        count = 20
        sites = ["fra"]
        transport = "automatic"
        connection_per_client = true
        """
    )
    run.sleep_until(4)
    run.hosts[5].filter_packets("prerouting", "iifname != lo drop")
    run.hosts[5].filter_packets("postrouting", "oifname != lo drop")
    time.sleep(2)
    run.hosts[5].run_command(["nft", "flush", "ruleset"])
    report = run.wait_for_report()
    assert list_hosts_with_long_stalls(report, "network_stalls") == [5]
    assert list_hosts_with_long_stalls(report, "processor_stalls") == []
    assert report["promises"]["stall"], report["violations"][:10]
    assert report["clients"]["connections"] > 20 + 2


def test_link_capacity_holds_across_the_hosts_of_a_site(start_run, dedicated_cores):
    """The streams need over twice the capacity, and both nodes of sin send some of them."""
    report = start_run(
        """
        duration_s = 8
        publishers = [{group = "live", count = 6, sites = ["sin"], record = false}]
        viewers = [{group = "live", count = 64, sites = ["fra"]}]
        events = [{at_s = 0, type = "set_link", sites = ["sin", "fra"], capacity_mbps = 8}]
        """
    ).wait_for_report()
    link = next(entry for entry in report["links"] if entry["from"] == "sin")
    assert link["queue_drops"] > 0
    passed_ratio = 1 - link["queue_drops"] / link["packets"]
    assert 4 < passed_ratio * sum(link["mbps_by_second"]) / 8 < 10
