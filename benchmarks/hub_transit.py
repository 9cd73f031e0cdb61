#!/usr/bin/env python3
"""Measures the encrypted transit of one relay process, as the hub of a star, on veth.

The neighbors are `backbone_peer` processes, each of which sends streams to all the others and
checks every byte. The hub has a network namespace of its own, as in compare_transit.py.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import pathlib
import secrets
import statistics
import tempfile
import time

from benchmark_tools import (
    BUILD_DIRECTORY,
    add_variant_option,
    parse_variant,
    read_cpu_seconds,
    start_process,
)
from transit_network import Network, create_veth_network, enter_private_network, format_topology

FIRST_PORT = 7400
STREAM_GBPS = 0.003
START_DELAY_S = 3
RAMP_S = 2


@dataclasses.dataclass
class Measurement:
    gbps: float
    cores: float
    lost_ratio: float
    p50_ms: float
    p99_ms: float


def sleep_until(boot_time_s: float) -> None:
    time.sleep(max(boot_time_s - time.clock_gettime(time.CLOCK_BOOTTIME), 0))


def measure_hub(
    variant: list[str], neighbor_count: int, gbps: float, duration_s: float, network: Network
) -> Measurement:
    binary, settings = parse_variant(variant)
    peers = [f"peer{index}" for index in range(neighbor_count)]
    addresses = {"hub": f"{network.transit_host}:{FIRST_PORT}"}
    for port, peer in enumerate(peers, FIRST_PORT + 1):
        addresses[peer] = f"{network.endpoint_host}:{port}"
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        topology, secret = directory / "topology.toml", directory / "secret"
        topology.write_text(format_topology(addresses, [("hub", peer) for peer in peers]))
        secret.write_text(secrets.token_hex())
        settings += ["node.name=hub/0", f"node.topology_file={topology}"]
        settings += [f"node.secret_file={secret}", "edge.workers=1"]
        command = [*network.transit_prefix, binary, "relay", f"--data-dir={directory}/data"]
        hub = start_process(stack, command + [f"--set={setting}" for setting in settings])

        start_time_s = time.clock_gettime(time.CLOCK_BOOTTIME) + START_DELAY_S
        command = [f"{BUILD_DIRECTORY}/bin/backbone_peer", f"--topology={topology}"]
        command += [f"--secret-file={secret}", f"--start-time={start_time_s}"]
        command += [f"--streams={round(gbps / STREAM_GBPS / neighbor_count)}"]
        command += [f"--threads={max(16 // neighbor_count, 1)}"]
        command += [f"--ramp-s={RAMP_S}", f"--duration-s={duration_s}"]
        loads = [start_process(stack, [*command, f"--site={1 + i}"]) for i in range(neighbor_count)]
        sleep_until(start_time_s + 2 * RAMP_S)
        start_cpu_s = read_cpu_seconds(hub.pid)
        sleep_until(start_time_s + 2 * RAMP_S + duration_s)
        cpu_s = read_cpu_seconds(hub.pid) - start_cpu_s
        results = [json.loads(load.communicate()[0]) for load in loads]

    def sum_results(key: str) -> float:
        return float(sum(result[key] for result in results))

    return Measurement(
        gbps=sum_results("bytes") * 8e-9 / duration_s,
        cores=cpu_s / duration_s,
        lost_ratio=1 - sum_results("frames") / sum_results("sent_frames"),
        p50_ms=statistics.median(result["p50_ms"] for result in results),
        p99_ms=max(result["p99_ms"] for result in results),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--neighbors", type=int, nargs="+", default=[2, 32])
    parser.add_argument("--gbps", type=float, nargs="+", default=[22, 30], help="offered media")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=6)
    add_variant_option(parser)
    arguments = enter_private_network(parser)
    variants = [words.split() for words in arguments.zephyr or ["zephyr backbone.threads=8"]]
    print("| Relay | Neighbors | Offered | Gbit/s | Cores | Per core | Lost, % | p50, p99 in ms |")
    print("| --- " * 8 + "|")
    with contextlib.ExitStack() as stack:
        network = create_veth_network(stack, queue_count=64)
        for neighbor_count, gbps, _, (label, *words) in itertools.product(
            arguments.neighbors, arguments.gbps, range(arguments.repeats), variants
        ):
            run = measure_hub(words, neighbor_count, gbps, arguments.duration_s, network)
            print(
                f"| {label} | {neighbor_count} | {gbps:g} | {run.gbps:.1f} | {run.cores:.1f}"
                f" | {run.gbps / run.cores:.2f} | {100 * run.lost_ratio:.3f}"
                f" | {run.p50_ms:.0f}, {run.p99_ms:.0f} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
