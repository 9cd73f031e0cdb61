"""Relays that share one topology file without `id` keys."""

import contextlib
import json
import random
import socket
import subprocess

from http_tools import fetch_json, fetch_status


def find_free_backbone_address():
    """Return a UDP address on a loopback host that no parallel test is likely to use."""
    host = "127." + ".".join(str(random.SystemRandom().randint(2, 254)) for _ in range(3))
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind((host, 0))
        return f"{host}:{probe.getsockname()[1]}"


def format_topology(sites, links):
    """`sites` maps each name to its region and its nodes' backbone addresses."""
    text = ""
    for name, (region, addresses) in sites.items():
        text += f'[[sites]]\nname = "{name}"\nregion = "{region}"\nlatitude = 0\nlongitude = 0\n'
        text += "".join(f'[[sites.nodes]]\nbackbone_address = "{a}"\n' for a in addresses)
    for link in links:
        text += f"[[links]]\nsites = {json.dumps(list(link))}\ncapacity_mbps = 100\n"
    return text


class SiteDeployment:
    def __init__(self, launcher, directory):
        self.launcher = launcher
        self.directory = directory
        self.relays = {}
        launcher.initialize_directory(directory)

    def write_topology(self, text):
        (self.directory / "topology.toml").write_text(text)

    def start_node(self, name, *settings, **options):
        """Start the node `name`, such as "sin" or "sin/1", on its own data directory."""
        settings += (
            f"node.name={name}",
            f"node.topology_file={self.directory}/topology.toml",
            f"node.secret_file={self.directory}/cluster.secret",
        )
        relay = self.launcher.launch_relay(
            self.get_data_directory(name), *(f"--set={setting}" for setting in settings), **options
        )
        # Tokens are derived from the cluster secret in the relay's directory.
        with contextlib.suppress(FileExistsError):
            (relay.directory / "cluster.secret").symlink_to(self.directory / "cluster.secret")
        self.relays[name] = relay
        return relay

    def get_data_directory(self, name):
        return self.directory / name.replace("/", "-")

    def stop_node(self, name):
        process = self.relays.pop(name).process
        process.terminate()
        assert process.wait(timeout=60) == 0

    def run_command(self, name, *arguments):
        """Run a command of `zephyr` against the admin API of the node `name`."""
        url = self.relays[name].get_http_url("admin")
        command = [self.launcher.binary, *arguments, "--admin-url", url]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    def reload_nodes(self):
        return [self.launcher.reload_relay(relay) for relay in self.relays.values()]

    def wait_until_connected(self):
        """Wait until every running node is healthy, and counts as many live nodes as run."""

        def is_connected(relay):
            url = relay.get_http_url("admin")
            with contextlib.suppress(OSError):
                sites = fetch_json(f"{url}/v1/network")["sites"]
                live_count = sum(node["alive"] for site in sites for node in site["nodes"])
                return live_count == len(self.relays) and fetch_status(f"{url}/healthz") == 200
            return False

        for name, relay in self.relays.items():
            self.launcher.wait_until(lambda: is_connected(relay), description=f"{name} connects")
