#!/usr/bin/env python3
"""Measures encrypted transit in Gbit/s per core for zephyr and srt-live-transmit, alternately.

The middle of three processes is measured. With the path `veth` it runs in a network namespace of
its own, behind a veth pair that segments every send in software. `minimal_forwarder` in the same
position gives the roofline. The streams are recorded, so the middle relay is also a replica of
their catalog; a second row measures it without recording.
"""

import argparse
import contextlib
import dataclasses
import functools
import itertools
import json
import pathlib
import secrets
import shutil
import statistics
import tempfile
import time
import urllib.request
from collections.abc import Callable

import srt_chain
from benchmark_tools import (
    BUILD_DIRECTORY,
    add_variant_option,
    ensure_clip,
    parse_variant,
    read_cpu_seconds,
    start_process,
)
from transit_network import Network, create_veth_network, enter_private_network, format_topology

SITES = ["ingest", "transit", "egress"]
BACKBONE_PORT, RTMP_PORT, HTTP_PORT, ADMIN_PORT, SRT_PORT = 7400, 7410, 7420, 7430, 7440
SRT_LATENCY_MS = 120
NO_RECORDING = "record.enabled=false"
DEFAULT_VARIANTS = ["zephyr", f"zephyr-unrecorded {NO_RECORDING}"]
CLUSTER_SECRET = secrets.token_hex()


@dataclasses.dataclass
class Measurement:
    gbps: float
    cores: float
    median_delay_ms: float
    lost_ratio: float


def get_addresses(network: Network) -> dict[str, str]:
    """Return the backbone address of each site."""
    hosts = [network.endpoint_host, network.transit_host, network.endpoint_host]
    return {site: f"{hosts[index]}:{BACKBONE_PORT + index}" for index, site in enumerate(SITES)}


def wait_until_healthy(admin_port: int) -> None:
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            urllib.request.urlopen(f"http://127.0.0.1:{admin_port}/healthz").close()
            return
        time.sleep(0.1)
    raise SystemExit(f"the relay with admin port {admin_port} is not healthy after 30 s")


def build_relay_command(
    directory: pathlib.Path, site: str, addresses: dict[str, str], variant: list[str]
) -> list[object]:
    """Write the files of the relay of `site` to `directory` and return its command."""
    binary, variant_settings = parse_variant(variant)
    topology = format_topology(addresses, itertools.pairwise(addresses))
    (directory / f"{site}.toml").write_text(topology)
    (directory / f"{site}.secret").write_text(CLUSTER_SECRET)
    index = SITES.index(site)
    settings = [
        f"node.name={site}/0",
        f"node.topology_file={directory}/{site}.toml",
        f"node.secret_file={directory}/{site}.secret",
        f"rtmp.listen=127.0.0.1:{RTMP_PORT + index}",
        f"http.listen=127.0.0.1:{HTTP_PORT + index}",
        f"admin.listen=127.0.0.1:{ADMIN_PORT + index}",
        "native.listen=127.0.0.1:0",
        "auth.anonymous_publish=true",
        "edge.workers=2",
        *variant_settings,
    ]
    options = [f"--set={setting}" for setting in settings]
    return [binary, "relay", "--data-dir", directory / site, *options]


def measure_zephyr(
    variant: list[str], arguments: argparse.Namespace, network: Network
) -> Measurement:
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        relays = {}
        for site in SITES:
            prefix = network.transit_prefix if site == "transit" else []
            command = build_relay_command(directory, site, get_addresses(network), variant)
            relays[site] = start_process(stack, [*prefix, *command])
        measurement = measure_process(relays["transit"].pid, arguments)
    return measurement


def measure_forwarder(
    options: list[str], arguments: argparse.Namespace, network: Network
) -> Measurement:
    ingest, transit, egress = get_addresses(network).values()
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        command = [BUILD_DIRECTORY / "bin/minimal_forwarder", transit, ingest, egress, *options]
        forwarder = start_process(stack, [*network.transit_prefix, *command])
        # Each relay has the forwarder's address as that of the other relay.
        for site, addresses in {
            "ingest": {"ingest": ingest, "egress": transit},
            "egress": {"ingest": transit, "egress": egress},
        }.items():
            start_process(stack, build_relay_command(directory, site, addresses, [NO_RECORDING]))
        measurement = measure_process(forwarder.pid, arguments)
    return measurement


def measure_process(pid: int, arguments: argparse.Namespace) -> Measurement:
    """Send the streams from the ingest to the egress relay, and measure the CPU time of `pid`."""
    with contextlib.ExitStack() as stack:
        wait_until_healthy(ADMIN_PORT)
        command = [BUILD_DIRECTORY / "bin/rtmp_load", f"--clip={ensure_clip()}", "--threads=3"]
        command += [f"--rtmp=127.0.0.1:{RTMP_PORT}", f"--http=127.0.0.1:{HTTP_PORT + 2}"]
        command += [f"--streams={arguments.streams}", f"--viewers={arguments.streams}"]
        load = start_process(stack, command + [f"--duration-s={arguments.duration_s}"])
        assert load.stdout
        load.stdout.readline()
        start_cpu_s = read_cpu_seconds(pid)
        load.stdout.readline()
        cpu_s = read_cpu_seconds(pid) - start_cpu_s
        result = json.loads(load.stdout.read())
    lost_count = result["missing_frames"] + result["corrupt_frames"]
    return Measurement(
        gbps=result["gbps"],
        cores=cpu_s / arguments.duration_s,
        median_delay_ms=result["delay_ms_p50"],
        lost_ratio=lost_count / (result["frames"] + lost_count),
    )


def measure_srt(arguments: argparse.Namespace, network: Network) -> Measurement:
    def format_url(host: str, port: int, mode: str) -> str:
        return srt_chain.format_srt_url(f"{host}:{port}", mode, SRT_LATENCY_MS)

    with contextlib.ExitStack() as stack:
        receiver = stack.enter_context(srt_chain.bind_receiver())
        host = network.transit_host
        command = srt_chain.build_transmit_command(
            format_url(host, SRT_PORT, "listener"), format_url(host, SRT_PORT + 1, "listener")
        )
        transit = start_process(stack, network.transit_prefix + command)
        input_url = srt_chain.format_input_url(SRT_PORT + 2)
        output_url = f"udp://127.0.0.1:{receiver.getsockname()[1]}"
        for urls in [
            (input_url, format_url(host, SRT_PORT, "caller")),
            (format_url(host, SRT_PORT + 1, "caller"), output_url),
        ]:
            start_process(stack, srt_chain.build_transmit_command(*urls))
        time.sleep(srt_chain.CONNECT_TIME_S)
        sizes = srt_chain.list_frame_sizes(
            arguments.srt_mbps * 1e6, arguments.duration_s, keyframe_ratio=1
        )
        start_cpu_s = read_cpu_seconds(transit.pid)
        result = srt_chain.run_stream(SRT_PORT + 2, receiver, sizes)
        cpu_s = read_cpu_seconds(transit.pid) - start_cpu_s
    return Measurement(
        gbps=sum(sizes) * result.on_time_ratio * 8e-9 / arguments.duration_s,
        cores=cpu_s / arguments.duration_s,
        median_delay_ms=result.median_latency_ms,
        lost_ratio=1 - result.on_time_ratio,
    )


def print_row(path: str, label: str, runs: list[Measurement]) -> None:
    rates = [run.gbps / run.cores for run in runs]
    print(
        f"| {path} | {label} | {statistics.median(rates):.2f} ({min(rates):.2f}-{max(rates):.2f})"
        f" | {statistics.median(run.gbps for run in runs):.2f}"
        f" | {statistics.median(run.median_delay_ms for run in runs):.1f}"
        f" | {100 * max(run.lost_ratio for run in runs):.3f} |",
        flush=True,
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--path", action="append", choices=["veth", "loopback"])
    parser.add_argument("--streams", type=int, default=500, help="of 2.9 Mbit/s, through zephyr")
    parser.add_argument("--srt-mbps", type=float, default=300, help="0 omits SRT")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=8)
    add_variant_option(parser)
    parser.add_argument(
        "--forwarder", action="append", metavar="'LABEL [OPTION]...'", help="of minimal_forwarder"
    )
    return enter_private_network(parser)


def main() -> None:
    arguments = parse_arguments()
    candidates: dict[str, Callable[[argparse.Namespace, Network], Measurement]] = {
        label: functools.partial(measure_zephyr, words)
        for label, *words in map(str.split, arguments.zephyr or DEFAULT_VARIANTS)
    }
    for label, *words in map(str.split, arguments.forwarder or ["minimal-forwarder --cipher"]):
        candidates[label] = functools.partial(measure_forwarder, words)
    if arguments.srt_mbps > 0 and shutil.which("srt-live-transmit"):
        candidates["srt-live-transmit"] = measure_srt
    print("| Path | Relay | Media Gbit/s per core (range) | Gbit/s | Delay p50, ms | Lost, % |")
    print("| --- " * 6 + "|")
    for path in arguments.path or ["veth", "loopback"]:
        with contextlib.ExitStack() as stack:
            network = create_veth_network(stack) if path == "veth" else Network()
            results: dict[str, list[Measurement]] = {label: [] for label in candidates}
            for _ in range(arguments.repeats):
                for label, measure in candidates.items():
                    results[label].append(measure(arguments, network))
        for label, runs in results.items():
            print_row(path, label, runs)


if __name__ == "__main__":
    main()
