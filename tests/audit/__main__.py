"""The audit's steps as commands; docs/testing/audit.md shows how they combine."""

import argparse
import asyncio
import dataclasses
import json
import sys
from pathlib import Path

from .check_targets import TARGET
from .deployment import SPARE_NODES, create_deployment, load_deployment
from .injector import inject_faults
from .last_mile_probe import probe_machines
from .local_audit import run_local_audit
from .local_cluster import SITES, run_local_cluster
from .relay_process import RelayProcess
from .report import check_directory
from .schedule import (
    ENVIRONMENTS, Fault, generate_rotation_schedule, generate_schedule, start_schedule,
)
from .workload import run_final_replay, run_workload

COMMANDS = {
    "local": "run every step on this machine; each of --nodes is then REGION:SITE",
    "deploy": "write the configuration of --nodes",
    "start": "start the relay --node",
    "stop": "kill the relay --node",
    "schedule": "print the faults of --seed",
    "inject": "start or resume the faults of --seed; without --node, only note the start time",
    "load": "run and record the clients of --streams, for --duration-s or until SIGINT",
    "probe": "record the outages between this client machine and the relays' machines",
    "replay": "fetch every segment of --streams without the site or region --failed",
    "check": "check the records; exit with 1 if a promise is violated",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    parser.add_argument(
        "command", choices=COMMANDS, help="; ".join(f"{k}: {v}" for k, v in COMMANDS.items())
    )
    parser.add_argument("--binary", type=Path, default=Path("zephyr"))
    parser.add_argument("--deployment", type=Path, default=Path("deployment"))
    parser.add_argument("--output", type=Path, default=Path("output"), help="records and logs")
    parser.add_argument("--data", type=Path, default=Path("data"), help="the relays' disks")
    parser.add_argument("--nodes", nargs="+", metavar="REGION:SITE:HOST:BASE_PORT")
    parser.add_argument("--node", metavar="SITE-INDEX")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--start-time", type=float, help="of `inject`, as Unix time; default now")
    parser.add_argument("--duration-s", type=float, default=590)
    parser.add_argument(
        "--streams", type=int, nargs="+", default=range(6), help="stream numbers, which are seeds"
    )
    parser.add_argument("--failed", default="", metavar="SITE_OR_REGION")
    parser.add_argument(
        "--environment", choices=ENVIRONMENTS, default="loopback",
        help="selects the faults: link-proxies adds delay, loss and partitions to `local`; with"
        " dedicated-machines, `inject` also fills the machine's disk and steps its clock",
    )
    parser.add_argument(
        "--directed", action="store_true",
        help="`local` switches publishers at the start of every fault, and adds a native viewer"
        " that accepts no decode-only frames",
    )
    parser.add_argument(
        "--moderated", action="store_true",
        help="`local` also stops and bans the streams, and revokes their clients' tokens",
    )
    parser.add_argument(
        "--deletions", action="store_true",
        help="as --moderated, and `local` also deletes recordings and searches the disks for them",
    )
    parser.add_argument(
        "--udp", action="store_true",
        help="`local` and `load` replace most clients by the library on QUIC, WHIP and WHEP",
    )
    parser.add_argument(
        "--browsers", action="store_true", help="`local` also watches each stream in Chromium"
    )
    parser.add_argument(
        "--topology-changes", action="store_true",
        help="`local` adds two spare sites, and keeps changing the topology during the faults",
    )
    parser.add_argument(
        "--secret-rotation", action="store_true",
        help="`local` changes the cluster secret between the faults; that sets the duration",
    )
    parser.add_argument(
        "--faults", type=Path, metavar="FILE",
        help="`local` applies these faults, in the format that `schedule` prints",
    )
    parser.add_argument(
        "--upgrade-from", type=Path, metavar="BINARY",
        help="`local` runs each relay with this executable until its first restart",
    )
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="for the relays of `local`"
    )
    parser.add_argument("--incomplete", action="store_true", help="check before the final replay")
    parser.add_argument("--examples", type=int, default=5, help="violations to print per rule")
    arguments = parser.parse_args()
    if arguments.command == "local" and arguments.environment == "dedicated-machines":
        parser.error("`local` needs --environment loopback or link-proxies")
    return arguments


def print_report(arguments: argparse.Namespace) -> int:
    report = check_directory(arguments.output, True, not arguments.incomplete)
    print(json.dumps(report.measurements.counts, sort_keys=True))
    print(json.dumps(report.measurements.maxima, sort_keys=True))
    for rule, descriptions in report.violations.items():
        print(f"{rule}: {len(descriptions)} violations")
        print(*(f"  {description}" for description in descriptions[:arguments.examples]), sep="\n")
    is_promise_broken = any(not rule.startswith(TARGET) for rule in report.violations)
    return 1 if is_promise_broken or not report.measurements.counts else 0


def run_deployment_command(arguments: argparse.Namespace) -> None:
    deployment = load_deployment(arguments.binary, arguments.deployment)
    command, output = arguments.command, arguments.output
    relays = {
        node.name: RelayProcess(deployment, node, arguments.data / node.name, output)
        for node in deployment.nodes
    }
    faults = generate_schedule(
        deployment, arguments.seed, arguments.duration_s, arguments.environment
    )
    if command == "start":
        relays[arguments.node].start_relay()
    elif command == "stop":
        relays[arguments.node].stop_relay()
    elif command == "schedule":
        print(*(json.dumps(dataclasses.asdict(fault)) for fault in faults), sep="\n")
    elif command == "inject":
        faults = start_schedule(output, arguments.seed, faults, arguments.start_time)
        if arguments.node:
            inject_faults(relays[arguments.node], faults)
    elif command == "probe":
        probe_machines(deployment, output, arguments.duration_s)
    elif command == "load":
        workload = deployment, output, arguments.streams, arguments.duration_s
        asyncio.run(run_workload(*workload, uses_udp=arguments.udp))
    else:
        asyncio.run(run_final_replay(deployment, output, arguments.streams, arguments.failed))


def run_local_command(arguments: argparse.Namespace) -> None:
    output, seed, environment = arguments.output, arguments.seed, arguments.environment
    fault_lines = arguments.faults.read_text().splitlines() if arguments.faults else []
    faults, duration_s = [Fault(**json.loads(line)) for line in fault_lines], arguments.duration_s
    sites = [*(arguments.nodes or SITES), *SPARE_NODES * arguments.topology_changes]
    with run_local_cluster(
        arguments.binary, output, seed, sites, tuple(arguments.set),
        uses_proxies=environment == "link-proxies", first_binary=arguments.upgrade_from,
    ) as relays:
        if arguments.secret_rotation:
            faults = generate_rotation_schedule(relays[0].deployment, seed, environment)
            duration_s = faults[-1].get_end_time() + 10
        run_local_audit(
            relays, output, seed, arguments.streams, duration_s, arguments.failed,
            environment, arguments.directed, arguments.moderated, arguments.udp,
            faults, arguments.deletions, arguments.browsers,
        )


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "local":
        run_local_command(arguments)
    if arguments.command in ("local", "check"):
        return print_report(arguments)
    if arguments.command == "deploy":
        create_deployment(arguments.binary, arguments.deployment, arguments.nodes, arguments.seed)
    else:
        run_deployment_command(arguments)
    return 0


if __name__ == "__main__":
    sys.exit(main())
