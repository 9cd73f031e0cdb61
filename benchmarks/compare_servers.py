#!/usr/bin/env python3
"""Measures viewers per core of server CPU for zephyr and its peers, alternately."""

import argparse
import contextlib
import dataclasses
import functools
import json
import pathlib
import resource
import socket
import statistics
import subprocess
import tempfile
import time

from bar_chart import render_bar_chart
from benchmark_tools import (
    BUILD_DIRECTORY,
    add_variant_option,
    ensure_clip,
    find_free_ports,
    parse_variant,
    read_cpu_seconds,
)
from peer_servers import CommandBuilder, Instance, add_peer_options, list_peers
from transit_network import Network, create_veth_network, enter_private_network

CERTIFICATE_FILE_NAME = "tls.pem"

Figures = dict[str, float]


@dataclasses.dataclass
class Workload:
    stream_count: int
    viewer_count: int
    write_delay_ms: int | None  # None selects zephyr's adaptive delay.
    worker_count: int = 1
    protocol: str = "rtmp"  # A key of `protocol_options` in `build_load_command`.
    measures_joins: bool = False
    ramp_s: float = 0
    loss_percent: float = 0
    mean_watch_s: float = 0  # If positive, the viewers change streams.
    has_phone_publishers: bool = False  # They use the client library, and are recorded.
    has_audio: bool = True

    @property
    def peer_protocol(self) -> str | None:
        """The protocol of the built-in peers that can serve this workload."""
        if self.protocol == "whep" and not self.has_audio and self.stream_count == 1:
            return "whep"
        return "rtmp" if self.protocol == "rtmp" and self.worker_count == 1 else None


WORKLOADS = {
    "long-tail-110ms": Workload(200, 1000, 108),
    "hot-40ms": Workload(1, 1000, 30),
    "hot-110ms": Workload(1, 2000, 98),
    "idle": Workload(1, 10, None),
    "long-tail-adaptive": Workload(200, 1000, None),
    "hot-adaptive": Workload(1, 2000, None),
    "hot-110ms-flv": Workload(1, 2000, 98, protocol="flv"),
    "hot-110ms-flv-tls": Workload(1, 2000, 98, protocol="flv-tls", ramp_s=20),
    "hot-110ms-native": Workload(1, 2000, 98, protocol="native"),
    "hot-110ms-quic": Workload(1, 1000, 98, protocol="quic", ramp_s=5),
    "hot-40ms-quic": Workload(1, 1000, 30, protocol="quic", ramp_s=5),
    "hot-110ms-phones": Workload(1, 1000, 98, protocol="phones", ramp_s=5),
    "udp-hot": Workload(1, 1000, 98, protocol="session", ramp_s=5),
    "udp-long-tail": Workload(160, 800, 98, protocol="session", ramp_s=5),
    "udp-loss": Workload(1, 800, 98, protocol="session", ramp_s=5, loss_percent=1),
    "udp-recorded": Workload(100, 500, 98, protocol="session", ramp_s=3, has_phone_publishers=True),
    "udp-swipes": Workload(
        50, 500, 98, protocol="session", ramp_s=3, mean_watch_s=5, has_phone_publishers=True
    ),
    "udp-16-workers": Workload(1, 16000, 98, worker_count=16, protocol="session", ramp_s=5),
    "web-transport": Workload(1, 400, 98, protocol="web-transport", ramp_s=3),
    "hot-110ms-websocket": Workload(1, 2000, 98, protocol="websocket"),
    "hot-110ms-whep": Workload(1, 1000, 100, protocol="whep", ramp_s=15),
    # Without audio, which the peers would transcode or drop.
    "whep-video": Workload(1, 200, 100, protocol="whep", ramp_s=4, has_audio=False),
    "hot-110ms-8-workers": Workload(1, 16000, 98, worker_count=8),
    "overload": Workload(1, 15000, None, ramp_s=2),
    "overload-phones": Workload(1, 4500, None, protocol="phones", ramp_s=2),
    "overload-phones-long-tail": Workload(100, 4500, None, protocol="phones", ramp_s=2),
    "joins": Workload(1, 1, None, measures_joins=True),
    "joins-flv": Workload(1, 1, None, protocol="flv", measures_joins=True),
    "joins-4-workers": Workload(1, 1, None, worker_count=4, measures_joins=True),
}
DEFAULT_WORKLOADS = ["udp-hot", "udp-swipes", "long-tail-110ms", "hot-40ms", "hot-110ms"]
ENCRYPTED_UDP_PROTOCOLS = ("phones", "quic", "session", "web-transport", "whep")
# Bursts per second and bytes per packet.
ROOFLINE_PATTERNS = [(20, 1225), (10, 1400)]


def write_certificate(instance: Instance) -> str:
    """Write a self-signed certificate for the host and its key to one file; return its path."""
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=test"
        f" -addext subjectAltName=IP:{instance.host} -keyout -"
    )
    path = instance.directory / CERTIFICATE_FILE_NAME
    path.write_bytes(subprocess.check_output(command.split(), stderr=subprocess.DEVNULL))
    return str(path)


def build_zephyr_command(variant: list[str], workload: Workload, instance: Instance) -> list[str]:
    binary, variant_settings = parse_variant(variant)
    keys = {
        "rtmp.listen": f"{instance.host}:{instance.rtmp_port}",
        "http.listen": f"{instance.host}:{instance.http_port}",
        "native.listen": f"{instance.host}:{instance.native_port}",
        "admin.listen": "127.0.0.1:0",
        "backbone.listen": "127.0.0.1:0",
        # By default these two use the TCP ports' numbers, which may be in use for UDP.
        "srt.listen": "127.0.0.1:0",
        "webrtc.listen": "127.0.0.1:0",
        "auth.anonymous_publish": "true",
        "record.enabled": json.dumps(workload.has_phone_publishers),  # Peers do not record.
        "edge.workers": workload.worker_count,
    }
    if workload.protocol == "flv-tls":
        keys["http.tls_listen"], keys["http.listen"] = keys["http.listen"], ""
        keys["tls.certificate_file"] = write_certificate(instance)
    if workload.write_delay_ms is not None:
        keys["edge.write_delay_ms"] = workload.write_delay_ms
    options = [f"--set={key}={value}" for key, value in keys.items()]
    options += [f"--set={setting}" for setting in variant_settings]
    return [binary, "relay", f"--data-dir={instance.directory}", *options]


def list_servers(arguments: argparse.Namespace, workload: Workload) -> dict[str, CommandBuilder]:
    servers: dict[str, CommandBuilder] = {}
    for variant in arguments.zephyr or ["zephyr"]:
        label, *words = variant.split()
        servers[label] = functools.partial(build_zephyr_command, words, workload)
    return servers | list_peers(arguments, workload.peer_protocol)


def wait_for_listener(
    server: subprocess.Popen[bytes], address: tuple[str, int], log_path: pathlib.Path
) -> None:
    deadline = time.monotonic() + 30
    while server.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(ConnectionError), socket.create_connection(address):
            return
        time.sleep(0.1)
    raise SystemExit(f"the server does not listen on {address}:\n{log_path.read_text()}")


def read_resident_kb(pid: int) -> float:
    pages = int(pathlib.Path(f"/proc/{pid}/statm").read_text().split()[1])
    return pages * resource.getpagesize() / 1024


def build_load_command(workload: Workload, instance: Instance, duration_s: float) -> list[str]:
    # A thread waits for each of its joins, so a high rate needs many threads.
    thread_count = 64 if workload.measures_joins else max(6, workload.viewer_count // 800)
    http_option = f"--http={instance.host}:{instance.http_port}"
    native_address = f"{instance.host}:{instance.native_port}"
    whep_url = f"http://{instance.host}:{instance.http_port}{instance.whep_path}"
    session_options = [
        f"--session={native_address}",
        f"--loss-percent={workload.loss_percent}",
        f"--mean-watch-s={workload.mean_watch_s}",
    ]
    protocol_options: dict[str, list[str]] = {
        "rtmp": [],
        "flv": [http_option],
        "flv-tls": [http_option, f"--ca-file={instance.directory / CERTIFICATE_FILE_NAME}"],
        # MediaMTX refuses viewers until it has analyzed the stream.
        "whep": [f"--whep={whep_url}", "--join-delay-s=4"],
        "native": [f"--native={native_address}"],
        "quic": [f"--native={native_address}", "--quic"],
        "phones": [f"--native={native_address}", "--phones"],
        "session": session_options,
        "web-transport": [*session_options, "--web-transport"],
        "websocket": [f"--websocket={instance.host}:{instance.http_port}"],
    }
    return [
        str(BUILD_DIRECTORY / "bin/rtmp_load"),
        f"--rtmp={instance.host}:{instance.rtmp_port}",
        f"--clip={ensure_clip(workload.has_audio)}",
        f"--streams={workload.stream_count}",
        f"--viewers={workload.viewer_count}",
        f"--threads={thread_count}",
        f"--ramp-s={workload.ramp_s}",
        f"--duration-s={duration_s}",
        *protocol_options[workload.protocol],
        *(["--joins"] if workload.measures_joins else []),
        *([f"--publish-native={native_address}"] if workload.has_phone_publishers else []),
    ]


def measure_roofline(pattern: tuple[int, int], network: Network, duration_s: float) -> Figures:
    command = [str(BUILD_DIRECTORY / "bin/minimal_edge"), f"--duration-s={duration_s}"]
    command += [f"--bursts-per-s={pattern[0]}", f"--packet-bytes={pattern[1]}"]
    if network.transit_pid is not None:
        command += [f"--edge-namespace=/proc/{network.transit_pid}/ns/net", "--viewers=800"]
    result: Figures = json.loads(
        subprocess.check_output([*command, f"--edge-host={network.transit_host}"])
    )
    return result


def measure_server(
    build_command: CommandBuilder, workload: Workload, network: Network, duration_s: float
) -> Figures:
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        instance = Instance(stack, directory, network.transit_host, *find_free_ports(3))
        log_path = directory / "server.log"
        log = stack.enter_context(log_path.open("w"))
        command = network.transit_prefix + build_command(instance)
        server = stack.enter_context(
            subprocess.Popen(command, stdout=log, stderr=log, cwd=directory)
        )
        stack.callback(server.kill)
        wait_for_listener(server, (instance.host, instance.rtmp_port), log_path)
        time.sleep(2.5)  # A relay's registrar is silent for 2 s after it starts.
        idle_kb = read_resident_kb(server.pid)

        command = build_load_command(workload, instance, duration_s)
        load = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        assert load.stdout is not None
        load.stdout.readline()
        start_cpu_s = read_cpu_seconds(server.pid)
        load.stdout.readline()
        cpu_s = read_cpu_seconds(server.pid) - start_cpu_s
        added_kb = read_resident_kb(server.pid) - idle_kb
        output = load.communicate()[0]
        server_log = log_path.read_text()
    if load.returncode != 0:
        raise SystemExit(f"rtmp_load failed; the server's log:\n{server_log}")
    result: Figures = json.loads(output)
    # Viewers that retry after a refusal count only once they have had a frame.
    result["viewers"] = result["served_viewers"] or result["viewers"]
    if result["viewers"] == 0:
        raise SystemExit(f"the server admitted no viewer; its log:\n{server_log}")
    count = result["joins"] if workload.measures_joins else result["viewers"] * duration_s
    return result | {
        "per_core": count / max(cpu_s, 0.01),
        "cores": cpu_s / duration_s,
        "kb_per_viewer": added_kb / result["viewers"],
    }


def print_results(name: str, workload: Workload, results: dict[str, list[Figures]]) -> None:
    unit = "joins/s" if workload.measures_joins else "viewers"
    print(f"\n{name}: {workload.stream_count} streams, {workload.viewer_count} viewers\n")
    print(
        f"| Server | {unit} per core (range) | Cores | Gbit/s | Delay p50 / worst p99, ms"
        " | KB per viewer | Admitted | Worst on time | Missing / corrupt frames |"
    )
    print("| --- " * 9 + "|")
    for label, runs in results.items():
        columns = {key: [run[key] for run in runs] for key in runs[0]}
        median = {key: statistics.median(column) for key, column in columns.items()}
        print(
            f"| {label} | {median['per_core']:,.0f}"
            f" ({min(columns['per_core']):,.0f}-{max(columns['per_core']):,.0f})"
            f" | {median['cores']:.2f} | {median['gbps']:.2f}"
            f" | {median['delay_ms_p50']:.1f} / {max(columns['delay_ms_p99']):.1f}"
            f" | {median['kb_per_viewer']:.1f} | {median['viewers']:,.0f}"
            f" | {min(columns['on_time_ratio']):.2%}"
            f" | {sum(columns['missing_frames'])} / {sum(columns['corrupt_frames'])} |",
            flush=True,
        )
    if any(run["served_viewers"] for runs in results.values() for run in runs):
        print("\n| Server | Viewers that got a frame | Decodable from then on | Gbit/s | Swipes |")
        print("| --- " * 5 + "|")
        for label, runs in results.items():
            for run in runs:
                print(
                    f"| {label} | {run['served_viewers']:,.0f}"
                    f" | {run['served_decodable_ratio']:.3%} | {run['gbps']:.2f}"
                    f" | {run['swipes']:,.0f} |",
                    flush=True,
                )


def print_rooflines(rooflines: dict[tuple[int, int], list[Figures]]) -> None:
    print("\n| Roofline: bursts per second, packet bytes | Viewers per core (range) | Received |")
    print("| --- " * 3 + "|")
    for (burst_rate, packet_bytes), runs in rooflines.items():
        samples = [run["per_core"] for run in runs]
        print(
            f"| {burst_rate}, {packet_bytes} | {statistics.median(samples):,.0f}"
            f" ({min(samples):,.0f}-{max(samples):,.0f})"
            f" | {min(run['received_ratio'] for run in runs):.2%} |",
            flush=True,
        )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", action="append", choices=WORKLOADS)
    parser.add_argument("--viewers", type=int, help="replaces each workload's viewer count")
    parser.add_argument("--ramp-s", type=float, help="replaces the time in which they join")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--veth", action="store_true", help="segment each send in software")
    parser.add_argument("--no-roofline", action="store_true")
    add_variant_option(parser)
    parser.add_argument("--plot", type=pathlib.Path, metavar="SVG_FILE")
    add_peer_options(parser)
    return enter_private_network(parser)


def compare_workloads(arguments: argparse.Namespace, network: Network) -> None:
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    samples = {}
    for name in arguments.workload or DEFAULT_WORKLOADS:
        workload = WORKLOADS[name]
        workload.viewer_count = arguments.viewers or workload.viewer_count
        workload.ramp_s = arguments.ramp_s or workload.ramp_s
        servers = list_servers(arguments, workload)
        results: dict[str, list[Figures]] = {label: [] for label in servers}
        rooflines: dict[tuple[int, int], list[Figures]] = {}
        if workload.protocol in ENCRYPTED_UDP_PROTOCOLS and not arguments.no_roofline:
            rooflines = {pattern: [] for pattern in ROOFLINE_PATTERNS}
        for _ in range(arguments.repeats):
            for label, build_command in servers.items():
                figures = measure_server(build_command, workload, network, arguments.duration_s)
                results[label].append(figures)
            for pattern, runs in rooflines.items():
                runs.append(measure_roofline(pattern, network, arguments.duration_s))
        print_results(name, workload, results)
        if rooflines:
            print_rooflines(rooflines)
        # A server that collapsed still has a figure per core, which the plot omits.
        samples[name] = {
            label: [run["per_core"] for run in runs]
            for label, runs in results.items()
            if all(run["on_time_ratio"] > 0 for run in runs)
        }
    if arguments.plot:
        arguments.plot.write_text(render_bar_chart("Viewers per core: median and range", samples))


def main() -> None:
    arguments = parse_arguments()
    with contextlib.ExitStack() as stack:
        compare_workloads(arguments, create_veth_network(stack) if arguments.veth else Network())


if __name__ == "__main__":
    main()
