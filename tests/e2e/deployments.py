"""Handles of the relay processes that a test has started."""

import json
import re
import subprocess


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

    def get_replay_url(self, site, stream):
        return f"{self.get_node(site)['http_url']}/replay/{stream}/index.m3u8"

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

    def get_http_url(self, listener="HTTP"):
        return f"http://{self.get_address(listener)}"

    def create_token(self, stream, scope="publish"):
        arguments = [self.binary, "token", "--state-dir", self.directory, f"--{scope}", stream]
        return subprocess.check_output(arguments, text=True).strip()

    def create_publish_url(self, stream, scheme="rtmp"):
        address = self.get_address(scheme.upper())
        return f"{scheme}://{address}/live/{stream}?token={self.create_token(stream)}"
