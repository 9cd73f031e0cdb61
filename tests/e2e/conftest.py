"""Fixtures that run the zephyr binary. ZEPHYR_BINARY selects another build."""

import contextlib
import json
import os
import pathlib
import subprocess
import time

import pytest
from browser import Browser
from deployments import Cluster, Relay
from scenario_tools import SOURCE_DIRECTORY, judge_report, resolve_scenario


def poll_until(predicate, timeout_s=30.0, description="the condition"):
    """Return the first true result of predicate(); fail the test after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s: {description}"
        time.sleep(0.05)
    return result


@pytest.fixture(scope="session")
def zephyr_binary():
    return pathlib.Path(os.environ.get("ZEPHYR_BINARY", SOURCE_DIRECTORY / "build/release/zephyr"))


@pytest.fixture
def wait_until():
    """wait_until(predicate, timeout_s=30, description=...) polls until predicate() is true."""
    return poll_until


@pytest.fixture
def start_process():
    """start_process(arguments, **popen_options) returns a Popen that ends with the test."""
    with contextlib.ExitStack() as stack:

        def start(arguments, **options):
            process = stack.enter_context(subprocess.Popen(arguments, **options))
            stack.callback(process.kill)
            return process

        yield start


@pytest.fixture
def start_cluster(zephyr_binary, start_process, tmp_path):
    """start_cluster(scenario, *up_arguments) returns a ready Cluster that ends with the test."""
    clusters = []

    def start(scenario, *arguments):
        state_directory = tmp_path / f"cluster-{len(clusters)}"
        process = start_process(
            [zephyr_binary, "up", resolve_scenario(scenario), "--state-dir", state_directory]
            + list(arguments)
        )
        clusters.append(Cluster(zephyr_binary, process, state_directory))
        poll_until(
            lambda: process.poll() is not None or (state_directory / "cluster.json").exists(),
            timeout_s=90,
            description="zephyr up writes cluster.json",
        )
        assert process.poll() is None, f"zephyr up exited with code {process.returncode}"
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.process.terminate()
        cluster.process.wait(timeout=30)


@pytest.fixture
def start_relay(zephyr_binary, start_process, tmp_path):
    """start_relay("KEY=VALUE", ...) returns a listening Relay in tmp_path."""

    def start(*settings, binary=zephyr_binary):
        subprocess.check_call([binary, "init", tmp_path])
        listeners = [f"{name}.listen=127.0.0.1:0" for name in ("native", "rtmp", "http", "admin")]
        with (tmp_path / "relay.log").open("w") as log:
            process = start_process(
                [binary, "relay", "--config", tmp_path / "relay.toml"]
                + ["--data-dir", tmp_path / "data"]
                + [f"--set={setting}" for setting in (*listeners, "edge.workers=2", *settings)],
                stderr=log,
            )
        relay = Relay(binary, process, tmp_path)
        poll_until(lambda: "listens on" in relay.read_log(), description="the relay listens")
        return relay

    return start


@pytest.fixture
def start_lossy_proxy(zephyr_binary, start_process):
    """start_lossy_proxy(target, delay_ms, loss_percent) returns a loopback UDP port."""

    def start_proxy(target, delay_ms, loss_percent):
        arguments = [zephyr_binary, "emulate", f"--target={target}", f"--delay-ms={delay_ms}"]
        arguments += [f"--loss-percent={loss_percent}"]
        process = start_process(arguments, stdout=subprocess.PIPE)
        return json.loads(process.stdout.readline())["listen"].rpartition(":")[2]

    return start_proxy


@pytest.fixture
def publish_stream(start_process):
    """publish_stream(rtmp_url) starts ffmpeg with a small H.264 test picture."""

    def publish(rtmp_url):
        return start_process(
            "ffmpeg -v quiet -nostdin -re -f lavfi -i testsrc=s=160x90:r=15 -c:v libx264"
            " -preset ultrafast -tune zerolatency -g 15 -f flv".split()
            + [rtmp_url]
        )

    return publish


@pytest.fixture
def browser():
    """Headless Chromium. A script error on any page fails the test."""
    with Browser() as instance:
        yield instance
        assert instance.list_script_errors() == []


@pytest.fixture
def run_scenario(zephyr_binary, host_stall_probe, tmp_path):
    """run_scenario(scenario, *run_arguments) returns the report, with the key exit_code added.

    The report has passed judge_report.
    """

    def run(scenario, *arguments):
        report_path = tmp_path / "report.json"
        result = subprocess.run(
            [zephyr_binary, "run", resolve_scenario(scenario), "--report", report_path, *arguments],
            env=os.environ | {"TMPDIR": str(tmp_path)},
            timeout=600,
        )
        assert report_path.exists(), f"zephyr run exited with {result.returncode} and no report"
        report = json.loads(report_path.read_text())
        judge_report(report, host_stall_probe.get_longest_stall_s())
        return report | {"exit_code": result.returncode}

    return run
