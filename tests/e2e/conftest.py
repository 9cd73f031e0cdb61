"""Fixtures that run the zephyr binary. ZEPHYR_BINARY selects another build."""

import contextlib
import json
import os
import pathlib
import re
import subprocess
import time

import pytest
from browser import Browser

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
SCENARIO_DIRECTORY = SOURCE_DIRECTORY / "scenarios"


def poll_until(predicate, timeout_s=30.0, description="the condition"):
    """Return the first true result of predicate(); fail the test after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s: {description}"
        time.sleep(0.05)
    return result


def resolve_scenario(scenario):
    """Return the path of a scenario given as a path or as a name in scenarios/."""
    return SCENARIO_DIRECTORY / f"{scenario}.toml" if isinstance(scenario, str) else scenario


class Cluster:
    """A running `zephyr up`."""

    def __init__(self, binary, process, state_directory):
        self.binary = binary
        self.process = process
        self.state_directory = state_directory

    def list_nodes(self):
        return json.loads((self.state_directory / "cluster.json").read_text())["nodes"]

    def get_node(self, site, index=0):
        """Return the node's entry of cluster.json."""
        return next(n for n in self.list_nodes() if (n["site"], n["index"]) == (site, index))

    def create_token(self, stream):
        return self.run_command("token", "--publish", stream).strip()

    def create_publish_url(self, site, stream):
        return f"{self.get_node(site)['rtmp_url']}/live/{stream}?token={self.create_token(stream)}"

    def apply_fault(self, **event):
        self.run_command("fault", json.dumps(event))

    def run_command(self, command, *arguments):
        return subprocess.check_output(
            [self.binary, command, "--state-dir", self.state_directory, *arguments], text=True
        )


class Relay:
    """A running one-site `zephyr relay`, configured by `zephyr init` in `directory`."""

    def __init__(self, binary, process, directory):
        self.binary = binary
        self.process = process
        self.directory = directory

    def read_log(self):
        return (self.directory / "relay.log").read_text()

    def get_address(self, listener):
        """Return host:port of a listener, named as in the log's first line."""
        return "127.0.0.1:" + re.search(rf"{listener} (?:\S+:)?(\d+)", self.read_log())[1]

    def create_token(self, stream, scope="publish"):
        arguments = [self.binary, "token", "--state-dir", self.directory, f"--{scope}", stream]
        return subprocess.check_output(arguments, text=True).strip()

    def create_publish_url(self, stream):
        return f"rtmp://{self.get_address('RTMP')}/live/{stream}?token={self.create_token(stream)}"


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
def publish_stream(start_process):
    """publish_stream(rtmp_url, stream, token) starts ffmpeg with a small H.264 test picture."""

    def publish(rtmp_url, stream, token):
        return start_process(
            "ffmpeg -v quiet -nostdin -re -f lavfi -i testsrc=s=160x90:r=15 -c:v libx264"
            " -preset ultrafast -tune zerolatency -g 15 -f flv".split()
            + [f"{rtmp_url}/live/{stream}?token={token}"]
        )

    return publish


@pytest.fixture
def browser():
    """Headless Chromium. A script error on any page fails the test."""
    with Browser() as instance:
        yield instance
        assert instance.list_script_errors() == []


@pytest.fixture
def run_scenario(zephyr_binary, tmp_path):
    """run_scenario(scenario, *run_arguments) returns the report, with the key exit_code added."""

    def run(scenario, *arguments):
        report_path = tmp_path / "report.json"
        report_path.unlink(missing_ok=True)
        result = subprocess.run(
            [zephyr_binary, "run", resolve_scenario(scenario), "--report", report_path, *arguments],
            env=os.environ | {"TMPDIR": str(tmp_path)},
            timeout=600,
        )
        assert report_path.exists(), f"zephyr run exited with {result.returncode} and no report"
        return json.loads(report_path.read_text()) | {"exit_code": result.returncode}

    return run
