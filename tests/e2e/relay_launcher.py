"""Starts relays from configuration files, as an operator does."""

import re
import signal
import subprocess

import pytest
from deployments import Relay

LISTENERS = ("native", "rtmp", "http", "srt", "webrtc", "admin")


class LaunchedRelay(Relay):
    def get_address(self, listener):
        """A relay that starts again logs its ports again."""
        return "127.0.0.1:" + re.findall(rf"{listener} (?:\S+:)?(\d+)", self.read_listen_line())[0]

    def read_listen_line(self):
        return [line for line in self.read_log().splitlines() if "listens on" in line][-1]


class RelayLauncher:
    def __init__(self, binary, start_process, wait_until):
        self.binary = binary
        self.start_process = start_process
        self.wait_until = wait_until

    def initialize_directory(self, directory, *options):
        subprocess.check_call([self.binary, "init", directory, *options])

    def launch_relay(self, directory, *options, prefix=(), binary=None):
        """Return a Relay with the data directory `directory`, once it listens or has exited."""
        directory.mkdir(exist_ok=True)
        binary = binary or self.binary
        settings = [f"--set={name}.listen=127.0.0.1:0" for name in LISTENERS]
        with (directory / "relay.log").open("w") as log:
            process = self.start_process(
                [*prefix, binary, "relay", "--data-dir", directory, *settings]
                + ["--set=edge.workers=1", *options],
                stderr=log,
            )
        relay = LaunchedRelay(binary, process, directory)
        self.wait_until(lambda: "listens on" in relay.read_log() or process.poll() is not None)
        return relay

    def read_startup_error(self, directory, *options):
        relay = self.launch_relay(directory, *options)
        assert relay.process.poll() not in (None, 0), f"the relay started: {relay.read_log()}"
        return relay.read_log()

    def reload_relay(self, relay):
        """Send SIGHUP, and return the log line that gives the outcome."""

        def list_outcomes():
            lines = relay.read_log().splitlines()
            return [line for line in lines if "reloaded" in line or "reload refused" in line]

        initial_count = len(list_outcomes())
        relay.process.send_signal(signal.SIGHUP)
        return self.wait_until(lambda: list_outcomes()[initial_count:])[0]


@pytest.fixture
def launcher(zephyr_binary, start_process, wait_until):
    return RelayLauncher(zephyr_binary, start_process, wait_until)
