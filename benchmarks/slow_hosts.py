#!/usr/bin/env python3
"""Sweeps the ways in which a host loses time, for each role of a relay. It requires root.

A case is ROLE:FAULT, where FAULT is one of:
  pause-P-L    the process stops for P% of the time, for about L ms at a time
  freeze-P-L   its network holds all packets in the same pattern
  queue-D-R    its network's queue grows to D ms in each direction within R ms
  send-D-R, receive-D-R   the same in one direction
"""

import argparse
import bisect
import concurrent.futures
import os
import pathlib
import random
import signal
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request

from host_network import HostNetwork, Queue
from testbed_run import Table, TestbedRun, create_run_directory, sleep_until

FAULT_START_S = 4
FAULT_DURATION_S = 6
NODE_COUNTS = {"src": 4, "hub": 4, "dst": 4, "alt": 1}
# Node 0 of a site is its advertiser and its registrar.
ROLES = {
    "ingest": [("src", 2)],
    "edge": [("dst", 2)],
    "transit": [("hub", 2)],
    "registrar": [("hub", 0)],
    "ingest-advertiser": [("src", 0)],
    "edge-advertiser": [("dst", 0)],
    "two-edges": [("dst", 1), ("dst", 2)],
    "path": [("src", 1), ("hub", 1), ("dst", 1)],
    "only-node": [("alt", 0)],
    "all": [(site, index) for site, count in NODE_COUNTS.items() for index in range(count)],
    # The machine of these sites' clients: the fault affects only the nodes' client ports.
    "publishers": [("src", index) for index in range(NODE_COUNTS["src"])],
    "viewers": [("dst", index) for index in range(NODE_COUNTS["dst"])],
}
CLIENT_ROLES = ("publishers", "viewers")
FAULTS = [
    f"{kind}-{percent}-{length_ms}"
    for kind in ("pause", "freeze")
    for percent in (10, 33, 50, 70)
    for length_ms in (10, 50, 150, 300, 500)
] + [
    f"{kind}-{delay_ms}-{ramp_ms}"
    for kind in ("queue", "send", "receive")
    for delay_ms in (150, 300, 600, 1000)
    for ramp_ms in (1, 2000)
]


def create_scenario(seed: int, shares_connections: bool, bitrate_kbps: int) -> Table:
    links = [("src", "hub", 30), ("hub", "dst", 60), ("src", "alt", 90), ("alt", "dst", 20)]
    return {
        "seed": seed,
        "duration_s": FAULT_START_S + FAULT_DURATION_S + 1,
        "shared_connections": shares_connections,
        "sites": [
            {"name": site, "region": "r", "latitude": 0, "longitude": 10 * index, "nodes": count}
            for index, (site, count) in enumerate(NODE_COUNTS.items())
        ],
        "links": [
            {"sites": [first, second], "delay_ms": delay_ms, "capacity_mbps": 1000}
            for first, second, delay_ms in links
        ],
        "publishers": [
            {"group": "live", "count": 24, "sites": ["src"], "fps": 15}
            | {"bitrate_kbps": bitrate_kbps, "ramp_s": 0.5, "record": False}
        ],
        "viewers": [
            {"group": "live", "count": count, "sites": [site], "start_s": 1, "ramp_s": 0.5}
            for site, count in (("dst", 48), ("alt", 12))
        ],
    }


def draw_stalls(percent: int, length_ms: int, start_time: float, seed: str) -> list[float]:
    """Return the start and the end of each stall. Lengths vary by half around their means."""
    generator = random.Random(seed)
    times = [start_time]
    while times[-1] < start_time + FAULT_DURATION_S or len(times) % 2 == 1:
        mean_ms = length_ms if len(times) % 2 == 1 else length_ms * (100 - percent) / percent
        times.append(times[-1] + generator.uniform(0.5, 1.5) * mean_ms / 1000)
    return times[:-2] if times[-2] > start_time + FAULT_DURATION_S else times


def pause_process(pid: int, stall_times: list[float]) -> None:
    for index, stall_time in enumerate(stall_times):
        sleep_until(stall_time)
        os.kill(pid, signal.SIGCONT if index % 2 == 1 else signal.SIGSTOP)


def create_frozen_queue(stall_times: list[float]) -> Queue:
    def get_release_time(now: float) -> float:
        index = bisect.bisect_right(stall_times, now)
        return stall_times[index] if index % 2 == 1 else now

    return get_release_time


def create_growing_queue(delay_ms: int, ramp_ms: int, start_time: float) -> Queue:
    def get_release_time(now: float) -> float:
        return now + delay_ms / 1000 * min(max((now - start_time) * 1000 / ramp_ms, 0), 1)

    return get_release_time


def list_ports(node: Table, role: str) -> list[int]:
    config = tomllib.loads((pathlib.Path(node["directory"]) / "relay.toml").read_text())
    keys = ["native"] if role in CLIENT_ROLES else ["backbone", "native"]
    return [int(config[key]["listen"].rsplit(":", 1)[1]) for key in keys]


def watch_health(node: Table, start_time: float, unhealthy_times: list[float]) -> None:
    """Append the time from `start_time` to each change of the node's /healthz to 503."""
    was_healthy = True
    sleep_until(start_time)
    while time.monotonic() < start_time + FAULT_DURATION_S:
        try:
            urllib.request.urlopen(node["admin_url"] + "/healthz").close()
            was_healthy = True
        except OSError:
            unhealthy_times += [time.monotonic() - start_time] * was_healthy
            was_healthy = False
        time.sleep(0.1)


def run_case(case: str, arguments: argparse.Namespace) -> Table:
    role, fault = case.split(":")
    kind, size, length_ms = fault.split("-")[0], *map(int, fault.split("-")[1:])
    scenario = create_scenario(arguments.seed, not arguments.phones, arguments.bitrate_kbps)
    cores = sorted(os.sched_getaffinity(0))
    with (
        create_run_directory(arguments.output_directory) as directory,
        TestbedRun(scenario, directory, cores, arguments.relay, ["--load-threads=1"]) as run,
    ):
        start_time = run.start_time + FAULT_START_S
        nodes = [node for node in run.nodes if (node["site"], node["index"]) in ROLES[role]]
        unhealthy_times: list[float] = []
        threads = []
        queues: dict[int, Queue] = {}
        for node in nodes:
            arguments_of_thread = (node, start_time, unhealthy_times)
            threads.append(threading.Thread(target=watch_health, args=arguments_of_thread))
            queue = create_growing_queue(size, length_ms, start_time)
            if kind in ("pause", "freeze"):
                seed = f"{arguments.seed} {node['site']} {role in CLIENT_ROLES or node['index']}"
                stall_times = draw_stalls(size, length_ms, start_time, seed)
                queue = create_frozen_queue(stall_times)
            if kind == "pause":
                arguments_of_pause = (node["pid"], stall_times)
                threads.append(threading.Thread(target=pause_process, args=arguments_of_pause))
            else:
                queues |= dict.fromkeys(list_ports(node, role), queue)
        network = HostNetwork(queues if kind != "receive" else {}, queues if kind != "send" else {})
        for thread in threads:
            thread.start()
        while run.process.poll() is None:
            network.forward_packets(0.05)
        report = run.wait_for_report()
    return {"report": report, "unhealthy_times": sorted(unhealthy_times)}


def format_row(case: str, result: Table) -> str:
    report, unhealthy_times = result["report"], result["unhealthy_times"]
    seconds = report["frames_by_second"][FAULT_START_S:]
    cells = [
        case,
        f"{report['max_stall_ms']:.0f}",
        " ".join(str(second["expected"] - second["on_time"]) for second in seconds),
        f"{report['decodable_ratio']:.2%}",
        f"{unhealthy_times[0]:.1f}; {len(unhealthy_times)}" if unhealthy_times else "never",
        f"{report['clients']['publisher_sessions']}, {report['clients']['subscriptions']}",
        str(report["harness_saturated"]),
    ]
    return "| " + " | ".join(cells) + " |"


def run_in_namespace(case: str) -> str:
    command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command += [sys.executable, *sys.argv, f"--run-case={case}"]
    process = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    return f"| {case} | failed |" if process.returncode else process.stdout.strip()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=list(ROLES))
    parser.add_argument("--faults", nargs="+", default=FAULTS)
    parser.add_argument("--phones", action="store_true", help="a QUIC connection for each client")
    parser.add_argument("--bitrate-kbps", type=int, default=40, help="of each stream")
    parser.add_argument("--relay", help="another relay binary")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="cases that run at the same time")
    parser.add_argument("--output-directory", type=pathlib.Path, help="keeps the runs' files")
    parser.add_argument("--run-case", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.run_case:
        print(format_row(arguments.run_case, run_case(arguments.run_case, arguments)))
        return
    print(
        "| Case | Longest stall, ms | Missed frames in each second | Decodable"
        " | First 503, s; count | Sessions, subscriptions | Harness late |"
    )
    print("| --- " * 7 + "|")
    cases = [f"{role}:{fault}" for role in arguments.roles for fault in arguments.faults]
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        for row in executor.map(run_in_namespace, cases):
            print(row, flush=True)


if __name__ == "__main__":
    main()
