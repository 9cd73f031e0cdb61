#!/usr/bin/python3
"""Print a scenario with a fixed load per node, on the sites and links of celebrity.toml.

Each node adds 250 streams and 1,000 viewers at low bit and frame rates, on shared TCP
connections. Of the viewers, 30% watch a celebrity, and most others Zipf-distributed streams
worldwide. Each node also adds half a recorded stream of 2-4 Mbit/s with two viewers in its region,
and one viewer of a worldwide stream of 4 Mbit/s; those clients use the default transport, with a
connection each.

At peak the celebrity goes live, the busiest trunk degrades, publishers switch edges and a hub dies.
"""

import argparse
import collections
import dataclasses
import functools
import heapq
import json
import math
import pathlib
import tomllib
from typing import Any

Table = dict[str, Any]
# Mbit/s per direction, by the link's two sites.
LinkLoads = dict[frozenset[str], float]

TOPOLOGY_PATH = pathlib.Path(__file__).resolve().parents[1] / "scenarios/celebrity.toml"
# Each of these streams has one viewer, beyond the trunk that degrades.
HERD_STREAMS_PER_NODE = 25
TAIL_STREAMS_PER_NODE = 250 - HERD_STREAMS_PER_NODE
VIEWERS_PER_NODE = 1000
CELEBRITY_VIEWERS_PER_NODE = 300
FIRST_CELEBRITY_VIEWERS_PER_NODE = 10
TAIL_VIEWERS_PER_NODE = VIEWERS_PER_NODE - CELEBRITY_VIEWERS_PER_NODE - HERD_STREAMS_PER_NODE
ZIPF_EXPONENT = 1.2
MEAN_RECORDED_KBPS = 3000
NODES_PER_RECORDED_STREAM = 2
VIEWERS_PER_RECORDED_STREAM = 2
COHORT_MEAN_WATCH_S = 10
SWITCHES_PER_NODE = 5
# These recorded streams have viewers worldwide and are replayed; a replay of all of them would
# exceed one machine's network.
REPLAYED_PERCENT = 2
MAX_NODES_PER_SITE = 100
MIN_HUB_DEGREE = 8
# A link gets the base plus this multiple of its expected load.
BASE_CAPACITY_MBPS = 400
CAPACITY_HEADROOM = 3
DEGRADED_TRUNK = ["sin", "fra"]
DEGRADED_LOSS_PERCENT = 15
FAILED_HUB = "lon"
CELEBRITY_SITE = "cgk"
FRAME_HEADER_KBITS = 0.5
# As in the relays' path cost.
HOP_COST_MS = 2
# A viewer costs its edge about as much as forwarding this much traffic.
VIEWER_COST_MBPS = 0.024


@dataclasses.dataclass
class LoadModel:
    # By site.
    regions: dict[str, str]
    node_count: int
    tail_kbps: int
    tail_fps: int
    herd_sources: list[str]
    herd_destinations: list[str]


def select_sites(topology: Table, site_count: int) -> list[str]:
    """Return the hubs, then the sites with the most links to them, from each region in turn."""
    regions = {site["name"]: site["region"] for site in topology["sites"]}
    degrees = collections.Counter(name for link in topology["links"] for name in link["sites"])
    selected = [name for name, degree in degrees.items() if degree >= MIN_HUB_DEGREE]
    while len(selected) < site_count:
        region_sizes = collections.Counter(regions[name] for name in selected)
        link_counts = collections.Counter(
            name
            for link in topology["links"]
            for name, other in (link["sites"], link["sites"][::-1])
            if other in selected and name not in selected
        )
        selected.append(min(link_counts, key=lambda n: (region_sizes[regions[n]], -link_counts[n])))
    return selected


def compute_parents(links: list[Table], source: str) -> dict[str, str]:
    """Return each site's parent in the shortest-path tree of source, nearest site first."""
    parents: dict[str, str] = {}
    queue = [(0.0, source, source)]
    while queue:
        delay_ms, site, parent = heapq.heappop(queue)
        if site in parents:
            continue
        parents[site] = parent
        for link in links:
            if site in link["sites"]:
                neighbor = link["sites"][1 - link["sites"].index(site)]
                heapq.heappush(queue, (delay_ms + link["delay_ms"] + HOP_COST_MS, neighbor, site))
    del parents[source]
    return parents


def select_herd_sites(links: list[Table]) -> tuple[list[str], list[str]]:
    """Return, for each end of the trunk, the sites that reach the other end through it."""
    sides = []
    for near_end, far_end in (DEGRADED_TRUNK, DEGRADED_TRUNK[::-1]):
        side = [near_end]
        for site, parent in compute_parents(links, far_end).items():
            side += [site] if parent in side else []
        sides.append(side)
    return sides[0], sides[1]


@functools.cache
def estimate_watched_tail_count(viewer_share: float, node_count: int) -> float:
    """Return the number of tail streams that viewer_share of their viewers watch."""
    weights = [rank**-ZIPF_EXPONENT for rank in range(1, TAIL_STREAMS_PER_NODE * node_count + 1)]
    scale = TAIL_VIEWERS_PER_NODE * node_count * viewer_share / sum(weights)
    return sum(1 - math.exp(-scale * weight) for weight in weights)


def add_source_loads(source: str, model: LoadModel, links: list[Table], loads: LinkLoads) -> None:
    """Add the traffic of the streams that are published at source to loads."""
    regions, node_count = model.regions, model.node_count
    tail_mbps = (model.tail_kbps + model.tail_fps * FRAME_HEADER_KBITS) / 1000
    herd_mbps = HERD_STREAMS_PER_NODE * node_count * tail_mbps / len(model.herd_sources)
    parents = compute_parents(links, source)
    neighbors = {name for name in regions if regions[name] == regions[source] and name != source}
    region_recorded_count = node_count / NODES_PER_RECORDED_STREAM / len(set(regions.values()))
    recorded_mbps = region_recorded_count / (len(neighbors) + 1) * MEAN_RECORDED_KBPS / 1000
    # The second copy of a recording goes to the nearest site of another region.
    copy_site = next((name for name in parents if regions[name] != regions[source]), source)
    subtrees = {name: {name} for name in regions}
    for site, parent in reversed(parents.items()):
        subtree = subtrees[site]
        subtrees[parent] |= subtree
        unwatched_share = (1 - len(subtree & neighbors) / len(neighbors)) ** 2
        watched_count = estimate_watched_tail_count(len(subtree) / len(regions), node_count)
        mbps = watched_count * tail_mbps / len(regions)
        mbps += recorded_mbps * (1 - unwatched_share + (copy_site in subtree))
        loads[frozenset((site, parent))] += mbps / 2
        if source in model.herd_sources:
            herd_share = len(subtree & set(model.herd_destinations)) / len(model.herd_destinations)
            loads[frozenset((site, parent))] += herd_mbps * herd_share


def estimate_link_loads(model: LoadModel, links: list[Table]) -> LinkLoads:
    """Return the higher of each link's loads before and after the faults."""
    surviving_links = [
        x for x in links if x["sites"] != DEGRADED_TRUNK and FAILED_HUB not in x["sites"]
    ]
    peak_loads: LinkLoads = collections.defaultdict(float)
    for phase_links in (links, surviving_links):
        loads: LinkLoads = collections.defaultdict(float)
        for source in model.regions:
            add_source_loads(source, model, phase_links, loads)
        peak_loads |= {link: max(peak_loads[link], mbps) for link, mbps in loads.items()}
    return peak_loads


def allocate_nodes(names: list[str], loads: LinkLoads, node_count: int) -> dict[str, int]:
    """Size each site for its clients and its links."""
    client_cost = VIEWER_COST_MBPS * VIEWERS_PER_NODE * node_count / len(names)
    costs = {name: client_cost + sum(loads[x] for x in loads if name in x) for name in names}
    counts = dict.fromkeys(names, 1)
    for _ in range(node_count - len(names)):
        candidates = (name for name in names if counts[name] < MAX_NODES_PER_SITE)
        counts[max(candidates, key=lambda name: costs[name] / counts[name])] += 1
    return counts


def create_cohort(regions: dict[str, str], node_count: int) -> tuple[list[Table], list[Table]]:
    """Return the publisher and viewer groups that run at the full bitrate."""
    region_names = sorted(set(regions.values()))
    recorded_count = node_count // NODES_PER_RECORDED_STREAM
    regional_count = recorded_count * (100 - REPLAYED_PERCENT) // 100 // len(region_names)
    groups: list[Table] = [
        dict(group=region, count=regional_count, sites=[x for x in regions if regions[x] == region])
        for region in region_names
    ]
    groups.append(dict(group="replayed", count=recorded_count - regional_count * len(region_names)))
    publishers = [group | dict(start_s=10, ramp_s=10) for group in groups]
    publishers.append(dict(group="star", sites=[CELEBRITY_SITE], bitrate_kbps=4000, start_s=45))
    viewers = [
        group
        | dict(count=VIEWERS_PER_RECORDED_STREAM * group["count"], remote_round_robin=True)
        | dict(start_s=20, ramp_s=10, mean_watch_s=COHORT_MEAN_WATCH_S)
        for group in groups
    ]
    viewers.append(dict(group="star", count=node_count, start_s=45, ramp_s=2))
    phone = dict(transport="automatic", connection_per_client=True)
    return [group | phone for group in publishers], [group | phone for group in viewers]


def create_workload(model: LoadModel) -> dict[str, list[Table]]:
    regions, node_count = model.regions, model.node_count
    herd_count = HERD_STREAMS_PER_NODE * node_count
    first_wave_count = FIRST_CELEBRITY_VIEWERS_PER_NODE * node_count
    celebrity_count = CELEBRITY_VIEWERS_PER_NODE * node_count
    low_rate = dict(bitrate_kbps=model.tail_kbps, fps=model.tail_fps, record=False)
    ramps = dict(start_s=5, ramp_s=20, stop_ramp_s=8)
    publishers, viewers = create_cohort(regions, node_count)
    publishers += [
        dict(group="tail", count=TAIL_STREAMS_PER_NODE * node_count) | low_rate | ramps,
        dict(group="herd", count=herd_count, sites=model.herd_sources) | low_rate | ramps,
        dict(group="celebrity", sites=[CELEBRITY_SITE], start_s=45) | low_rate,
    ]
    viewers += [
        dict(group="tail", count=TAIL_VIEWERS_PER_NODE * node_count, zipf_exponent=ZIPF_EXPONENT)
        | dict(start_s=20, ramp_s=20, mean_watch_s=60),
        dict(group="herd", count=herd_count, sites=model.herd_destinations)
        | dict(start_s=20, ramp_s=20, remote_round_robin=True),
        dict(group="celebrity", count=first_wave_count, start_s=45, ramp_s=2),
        dict(group="celebrity", count=celebrity_count - first_wave_count, start_s=47, ramp_s=10),
    ]
    events: list[Table] = [
        dict(at_s=60, type="set_link", sites=DEGRADED_TRUNK, loss_percent=DEGRADED_LOSS_PERCENT),
        dict(at_s=66, type="switch_publisher", group="tail", count=SWITCHES_PER_NODE * node_count)
        | dict(to_sites=list(regions), spread_s=2, old_session="silent"),
        dict(at_s=72, type="kill_site", site=FAILED_HUB),
        dict(at_s=78, type="replay", group="replayed", from_sites=["fra"]),
    ]
    return {"publishers": publishers, "viewers": viewers, "events": events}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--sites", type=int, default=90, choices=range(12, 91), metavar="12..90")
    parser.add_argument("--tail-kbps", type=int, default=8, help="the low bitrate")
    parser.add_argument("--tail-fps", type=int, default=10, help="the low frame rate")
    arguments = parser.parse_args()
    if not arguments.sites <= arguments.nodes <= MAX_NODES_PER_SITE * arguments.sites:
        parser.error(f"--nodes must be 1 to {MAX_NODES_PER_SITE} times --sites")
    if min(arguments.tail_kbps, arguments.tail_fps) < 1:
        parser.error("--tail-kbps and --tail-fps must be at least 1")

    topology = tomllib.loads(TOPOLOGY_PATH.read_text())
    names = select_sites(topology, arguments.sites)
    links = [link for link in topology["links"] if set(link["sites"]) <= set(names)]
    regions = {site["name"]: site["region"] for site in topology["sites"] if site["name"] in names}
    tail_rates = arguments.tail_kbps, arguments.tail_fps
    model = LoadModel(regions, arguments.nodes, *tail_rates, *select_herd_sites(links))
    loads = estimate_link_loads(model, links)
    for link in links:
        load_mbps = loads[frozenset(link["sites"])]
        link["capacity_mbps"] = round(BASE_CAPACITY_MBPS + CAPACITY_HEADROOM * load_mbps)
    counts = allocate_nodes(names, loads, arguments.nodes)
    sites = [
        site | {"nodes": counts[site["name"]]}
        for site in topology["sites"]
        if site["name"] in names
    ]
    document = {"sites": sites, "links": links} | create_workload(model)

    options = " ".join(f"--{k.replace('_', '-')} {v}" for k, v in vars(arguments).items())
    print(f"# Output of scripts/{parser.prog} {options}")
    print(f'name = "scale-{arguments.nodes}"\nduration_s = 90')
    for key, tables in document.items():
        print(f"\n{key} = [")
        for table in tables:
            print("  {" + ", ".join(f"{k} = {json.dumps(v)}" for k, v in table.items()) + "},")
        print("]")


if __name__ == "__main__":
    main()
