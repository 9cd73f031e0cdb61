"""`zephyr run`, `check`, `fault` and `token` on real relay processes."""

import contextlib
import json
import pathlib
import signal
import socket
import subprocess
import time

import pytest
from scenario_tools import assert_promises_held, resolve_scenario

SECRET = "0123456789abcdef" * 2


def get_link(report, source, destination):
    return next(x for x in report["links"] if (x["from"], x["to"]) == (source, destination))


def find_free_port_range(port_count):
    """Return the first of port_count free TCP and UDP ports, below those that `zephyr up` takes."""
    for first_port in range(8000, 9900, port_count):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first_port, first_port + port_count):
                for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    stack.enter_context(socket.socket(type=socket_type)).bind(("", port))
            return first_port
    pytest.fail(f"no {port_count} consecutive ports are free")


def test_link_failure_on_active_path_stalls_no_viewer(run_scenario, tmp_path):
    report = run_scenario("small")
    assert_promises_held(report)
    assert get_link(report, "sin", "fra")["failure_drops"] > 0
    assert report["rerouted_stream_count"] > 0
    assert report["segments"]["replayed"] > 0
    assert not list(tmp_path.glob("zephyr-run-*"))


def test_steady_topology_holds_promises_without_recording(run_scenario, tmp_path):
    """The twelve sites and lossy links of steady.toml, with a workload that two cores carry."""
    topology = resolve_scenario("steady").read_text().split("[[publishers]]")[0]
    scenario = tmp_path / "steady-light.toml"
    scenario.write_text(
        topology.replace("duration_s = 60", "duration_s = 10")
        + """
        [[publishers]]
        group = "live"
        count = 6
        bitrate_kbps = [100, 200]
        [[viewers]]
        group = "live"
        count = 36
        start_s = 2.0
        ramp_s = 1.0
        mean_watch_s = 10.0
        """
    )
    report = run_scenario(scenario, "--set", "record.enabled=false")
    assert_promises_held(report)
    assert report["segments"]["acknowledged"] == 0


def test_run_fails_if_viewers_miss_frames(run_scenario, tmp_path):
    """The link is healthy by delay and loss, but cannot carry the stream."""
    scenario = tmp_path / "narrow.toml"
    scenario.write_text(
        """
        duration_s = 6
        sites = [{name = "sin", region = "asia", latitude = 1, longitude = 104},
                 {name = "fra", region = "europe", latitude = 50, longitude = 9}]
        links = [{sites = ["sin", "fra"], delay_ms = 20, capacity_mbps = 1}]
        publishers = [{group = "live", sites = ["sin"], bitrate_kbps = 4000, record = false}]
        viewers = [{group = "live", sites = ["fra"]}]
        """
    )
    report = run_scenario(scenario)
    assert report["exit_code"] == 2
    assert not report["promises"]["deadline"]
    assert report["on_time_ratio"] < 0.5


def test_machines_run_their_shares_and_check_merges_them(zephyr_binary, start_process, tmp_path):
    """Three runners on loopback addresses of their own; one site spans two of them."""
    scenario = tmp_path / "split.toml"
    text = resolve_scenario("small").read_text()
    scenario.write_text(text.replace('name = "sin"', 'name = "sin"\nnodes = 2'))
    secret_file = tmp_path / "secret"
    secret_file.write_text(SECRET)
    histories = [tmp_path / f"{index}.history" for index in range(3)]
    common = [zephyr_binary, "run", scenario, "--secret-file", secret_file]
    common += ["--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", "--start-time", str(time.time() + 12)]
    common += ["--base-port", str(find_free_port_range(64))]
    runners = [
        start_process(
            common
            + ["--host-index", str(index), "--history", path, "--state-dir", path.with_suffix("")]
        )
        for index, path in enumerate(histories)
    ]
    assert [runner.wait(timeout=180) for runner in runners] == [0, 0, 0]

    report_path = tmp_path / "report.json"
    result = subprocess.run([zephyr_binary, "check", *histories, "--report", report_path])
    report = json.loads(report_path.read_text()) | {"exit_code": result.returncode}
    assert_promises_held(report)
    assert report["clients"]["subscriptions"] == 24
    assert report["segments"]["replayed"] > 0
    assert report["clock_error_bound_ms"] > 0

    command = [zephyr_binary, "check", *histories[:2]]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1
    assert "cover 3 of 5 nodes" in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_up_leaves_no_relay_behind(start_cluster, wait_until, signal_number):
    def is_running(pid):
        try:
            return ") Z " not in pathlib.Path(f"/proc/{pid}/stat").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return False

    cluster = start_cluster("small")
    pids = [node["pid"] for node in cluster.list_nodes()]
    assert all(map(is_running, pids))
    cluster.process.send_signal(signal_number)
    wait_until(lambda: not any(map(is_running, pids)), description="the relays end")


def test_fault_restarts_node_and_rejects_unknown_site(start_cluster):
    cluster = start_cluster("small")
    first_pid = cluster.get_node("lon")["pid"]
    cluster.apply_fault(type="restart_node", site="lon", node=0, disk="empty")
    assert cluster.get_node("lon")["pid"] != first_pid

    command = [cluster.binary, "fault", "--state-dir", cluster.state_directory]
    event = json.dumps({"type": "kill_site", "site": "lno"})
    result = subprocess.run(command + [event], capture_output=True, text=True)
    assert result.returncode == 1
    assert 'unknown site "lno"' in result.stderr
