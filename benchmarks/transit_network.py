"""The network namespaces and topologies of the transit benchmarks."""

import argparse
import contextlib
import dataclasses
import json
import os
import subprocess
import sys
from collections.abc import Iterable

from benchmark_tools import start_process


@dataclasses.dataclass
class Network:
    endpoint_host: str = "127.0.0.1"
    transit_host: str = "127.0.0.1"
    transit_pid: int | None = None  # A process in the namespace of `transit_host`.

    @property
    def transit_prefix(self) -> list[str]:
        """Runs the rest of a command in the namespace of `transit_host`."""
        return ["nsenter", "--net", "--target", str(self.transit_pid)] if self.transit_pid else []


def run_commands(prefix: list[str], *commands: str) -> None:
    for command in commands:
        subprocess.run(prefix + command.split(), check=True, stdout=subprocess.DEVNULL)


def create_veth_network(stack: contextlib.ExitStack, queue_count: int = 1) -> Network:
    """Return a namespace behind a veth pair that segments every send in software."""
    holder = start_process(stack, ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"])
    assert holder.stdout
    holder.stdout.readline()
    network = Network("10.0.0.1", "10.0.0.2", holder.pid)
    device = f"name veth0 numtxqueues {queue_count} numrxqueues {queue_count}"
    run_commands([], f"ip link add {device} type veth peer {device} netns {holder.pid}")
    stack.callback(run_commands, [], "ip link delete veth0")
    ends: list[tuple[list[str], str]] = [
        ([], network.endpoint_host),
        (network.transit_prefix, network.transit_host),
    ]
    for prefix, host in ends:
        run_commands(
            prefix,
            "ethtool --features veth0 tso off tx-udp-segmentation off gro on",
            f"ip address add {host}/24 dev veth0",
            "ip link set veth0 up",
            "ip link set lo up",
        )
    return network


def format_topology(addresses: dict[str, str], links: Iterable[tuple[str, str]]) -> str:
    """`addresses` holds the backbone address of each site."""
    text = ""
    for site, address in addresses.items():
        text += f'[[sites]]\nname = "{site}"\nregion = "benchmark"\nlatitude = 0\nlongitude = 0\n'
        text += f'[[sites.nodes]]\nbackbone_address = "{address}"\n'
    for link in links:
        text += f"[[links]]\nsites = {json.dumps(link)}\ncapacity_mbps = 25000\n"
    return text


def enter_private_network(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Parse the arguments, and restart the program in a network namespace of its own.

    That has every port free and leaves the host's interfaces alone.
    """
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.isolated:
        options = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv, "--isolated"])
    run_commands([], "ip link set lo up")
    return arguments
