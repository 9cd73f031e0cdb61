"""Seeded fault schedules."""

import dataclasses
import json
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .deployment import Deployment

PROCESS_FAULTS = ("kill", "pause")
# These end the relay's process, and start another.
RESTART_FAULTS = (
    "kill", "disk_snapshot", "stale_disk", "lost_disk", "power_loss", "graceful_restart",
    "secret_change", "rollback",
)
# These affect the whole machine, so each relay needs its own.
MACHINE_FAULTS = ("full_disk", "clock_step")
# These affect only the traffic between sites.
NETWORK_FAULTS = (
    "link_cut", "one_way_link_cut", "site_partition", "one_way_site_partition", "region_partition",
    "loss_burst", "link_loss_burst",
)
# Whoever operates the machines and their network applies these, at the scheduled times.
# A site outage is a partition that also separates the site from the clients.
EXTERNAL_FAULTS = ("power_loss", "slow_disk", "site_outage", *NETWORK_FAULTS)
# The random faults that each environment allows. A repeated kind is drawn twice as often.
ENVIRONMENTS = {
    "loopback": (*PROCESS_FAULTS, "link_removal"),
    "link-proxies": (*2 * PROCESS_FAULTS, "link_removal", *NETWORK_FAULTS),
    "dedicated-machines": (*2 * PROCESS_FAULTS, "link_removal", *MACHINE_FAULTS, *EXTERNAL_FAULTS),
}
MULTIPLE_LINK_FAULTS = ("region_partition", "loss_burst")
DURATION_RANGE_S = (0.5, 5.0)
# Longer than the 5 s after which another store is chosen.
DISK_FAULT_DURATION_S = 9.0
# Longer than record.replacement_delay_s, and than every session timer.
LONG_DURATION_S = 36.0
MIN_DURATION_FOR_LONG_FAULTS_S = 400.0
# After this time a restarted registrar has recovered: 2 s of silence, then the merge.
RECOVERY_S = 5.0
OVERLAP_PROBABILITY = 0.25
# Precedes the removal of the old secret. No broadcast of the client library lasts longer.
ROTATION_PAUSE_S = 55.0


@dataclass(frozen=True)
class Fault:
    """`peers` are the nodes on the other side of a network fault."""

    kind: str
    start_time: float
    duration_s: float
    nodes: list[str]
    peers: list[str]
    # The fault affects one node of a site that has several.
    is_part_of_site: bool = False

    def get_end_time(self) -> float:
        return self.start_time + self.duration_s

    def overlaps_interval(self, start_time: float, end_time: float) -> bool:
        """The fault's interval includes the recovery from it."""
        return self.start_time <= end_time and start_time <= self.get_end_time() + RECOVERY_S


def draw_fault(
    deployment: Deployment, generator: random.Random, kind: str, start_time: float
) -> Fault:
    node = generator.choice(deployment.nodes)
    nodes, peers = [node.name], []
    if "link" in kind:
        sites = generator.sample(generator.choice(deployment.links), 2)
        nodes, peers = map(deployment.list_site_nodes, sites)
    elif kind in MULTIPLE_LINK_FAULTS:
        nodes = [other.name for other in deployment.nodes if other.region == node.region]
        others = [other for other in deployment.nodes if other.region != node.region]
        region = generator.choice(others).region
        peers = [n.name for n in others if kind == "region_partition" or n.region == region]
    elif "site" in kind:
        nodes = deployment.list_site_nodes(node.site)
        peers = [other.name for other in deployment.nodes if other.site != node.site]
        if kind.startswith("one_way") and generator.random() < 0.5:
            nodes, peers = peers, nodes
    elif kind in PROCESS_FAULTS and generator.random() < 0.5:
        nodes = deployment.list_site_nodes(node.site)
    duration_s = round(generator.uniform(*DURATION_RANGE_S), 1)
    if kind in ("full_disk", "slow_disk"):
        duration_s = DISK_FAULT_DURATION_S
    return Fault(kind, round(start_time, 1), duration_s, nodes, peers)


def mark_part_of_site(deployment: Deployment, fault: Fault) -> Fault:
    site_nodes = deployment.list_site_nodes(*deployment.list_sites(fault.nodes))
    return dataclasses.replace(fault, is_part_of_site=len(fault.nodes) < len(site_nodes))


def shuffle_repeatedly(kinds: tuple[str, ...], generator: random.Random) -> Iterator[str]:
    while True:
        yield from generator.sample(kinds, len(kinds))


def generate_schedule(
    deployment: Deployment, seed: int, duration_s: float, environment: str
) -> list[Fault]:
    """Return faults that start at 1 s or later and end before `duration_s`.

    The stale disk and the lost disk are 40% of `duration_s` apart, because durability assumes
    that repair completes between two such losses.
    """
    generator = random.Random(seed)
    planned = [(0.0, "disk_snapshot"), (0.1, "stale_disk"), (0.5, "lost_disk")]
    if duration_s >= MIN_DURATION_FOR_LONG_FAULTS_S:
        planned = sorted(planned + [(0.25, "rolling_restart"), (0.8, "long_outage")])
    random_kinds = shuffle_repeatedly(ENVIRONMENTS[environment], generator)
    stale_nodes = [generator.choice(deployment.nodes).name]
    faults: list[Fault] = []
    start_time = 1.0
    while start_time + 2 * DURATION_RANGE_S[1] < duration_s:
        is_planned = planned and start_time >= planned[0][0] * duration_s
        kind = planned.pop(0)[1] if is_planned else next(random_kinds)
        fault = draw_fault(deployment, generator, kind, start_time)
        group = [fault]
        if kind in ("disk_snapshot", "stale_disk"):
            group = [dataclasses.replace(fault, nodes=stale_nodes)]
        elif kind == "long_outage":
            kind = generator.choice(PROCESS_FAULTS)
            group = [dataclasses.replace(fault, kind=kind, duration_s=LONG_DURATION_S)]
        elif kind == "rolling_restart":
            group = [
                Fault("graceful_restart", start_time + index * (RECOVERY_S + 4), 2, [node.name], [])
                for index, node in enumerate(deployment.nodes)
            ]
        elif kind != "link_removal" and generator.random() < OVERLAP_PROBABILITY:
            second_start_time = start_time + generator.uniform(0, fault.duration_s)
            second_kind = generator.choice(PROCESS_FAULTS)
            second = draw_fault(deployment, generator, second_kind, second_start_time)
            if not set(second.nodes) & set(fault.nodes):
                group.append(second)
        faults += group
        start_time = max(member.get_end_time() for member in group) + RECOVERY_S + 2
    return [mark_part_of_site(deployment, fault) for fault in faults]


def generate_rotation_schedule(deployment: Deployment, seed: int, environment: str) -> list[Fault]:
    """Return the three rolling restarts of a secret rotation, with a fault at or after each one."""
    generator = random.Random(seed)
    kinds = shuffle_repeatedly(ENVIRONMENTS[environment], generator)
    faults: list[Fault] = []
    start_time = 1.0
    for pause_s in (0, 0, ROTATION_PAUSE_S):
        start_time += pause_s
        for node in generator.sample(deployment.nodes, len(deployment.nodes)):
            restart = Fault("secret_change", start_time, 1, [node.name], [])
            fault = draw_fault(deployment, generator, next(kinds), start_time)
            is_same_process = node.name in fault.nodes and fault.kind in PROCESS_FAULTS
            may_overlap = not is_same_process and fault.kind != "link_removal"
            if not may_overlap or generator.random() > OVERLAP_PROBABILITY:
                fault = dataclasses.replace(fault, start_time=start_time + RECOVERY_S + 3)
            faults += [restart, fault]
            start_time = max(restart.get_end_time(), fault.get_end_time()) + RECOVERY_S + 2
    return [mark_part_of_site(deployment, fault) for fault in faults]


def generate_upgrade_schedule(deployment: Deployment, seed: int, start_time: float) -> list[Fault]:
    """Return a planned restart of each node, and then the loss of the first one's disk."""
    nodes = random.Random(seed).sample(deployment.nodes, len(deployment.nodes))
    steps = [*(("graceful_restart", node) for node in nodes), ("lost_disk", nodes[0])]
    faults = [
        Fault(kind, start_time + index * (RECOVERY_S + 4), 2, [node.name], [])
        for index, (kind, node) in enumerate(steps)
    ]
    return [mark_part_of_site(deployment, fault) for fault in faults]


def start_schedule(
    directory: Path, seed: int, faults: list[Fault], unix_time: float | None = None
) -> list[Fault]:
    """Start `faults` at `unix_time`, or now. A repeated call keeps the first start time."""
    path = directory / f"{seed}.faults"
    if not path.exists():
        origin = time.monotonic() + (unix_time - time.time() if unix_time else 0)
        rows = [dataclasses.asdict(f) | {"start_time": origin + f.start_time} for f in faults]
        directory.mkdir(parents=True, exist_ok=True)
        temporary_path = path.with_suffix(".tmp")
        temporary_path.write_text(json.dumps(rows))
        temporary_path.rename(path)
    return load_faults(path)


def load_faults(*paths: Path) -> list[Fault]:
    return [Fault(**row) for path in paths for row in json.loads(path.read_text())]
