#!/usr/bin/python3
"""Print a scenario with a fixed load per node, on the sites and links of celebrity.toml.

Each node adds 250 streams of 16 kbit/s at 5 fps, 1,000 Zipf-distributed viewers of them worldwide,
half a recorded stream of 2-4 Mbit/s with two viewers at other sites of its region, and ten viewers
of the celebrity.
"""

import argparse
import collections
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
STREAMS_PER_NODE = 250
VIEWERS_PER_NODE = 1000
ZIPF_EXPONENT = 1.2
TAIL_KBPS = 16
MEAN_RECORDED_KBPS = 3000
NODES_PER_RECORDED_STREAM = 2
VIEWERS_PER_RECORDED_STREAM = 2
CELEBRITY_VIEWERS_PER_NODE = 10
SWITCHES_PER_NODE = 5
# These recorded streams have viewers worldwide and are replayed; a replay of all of them would
# exceed one machine's network.
REPLAYED_PERCENT = 2
MAX_NODES_PER_SITE = 100
MIN_HUB_DEGREE = 8
# A link gets the base plus this multiple of its expected load.
BASE_CAPACITY_MBPS = 400
CAPACITY_HEADROOM = 3
FAILED_TRUNK = ["sin", "fra"]
FAILED_HUB = "lon"
CELEBRITY_SITE = "cgk"
# As in the relays' path cost.
HOP_COST_MS = 2
# A viewer costs its edge about as much as forwarding this much traffic.
VIEWER_COST_MBPS = 0.024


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


@functools.cache
def estimate_tail_mbps(viewer_share: float, node_count: int) -> float:
    """Return the rate of the 16 kbit/s streams that viewer_share of all viewers watch."""
    weights = [rank**-ZIPF_EXPONENT for rank in range(1, STREAMS_PER_NODE * node_count + 1)]
    scale = VIEWERS_PER_NODE * node_count * viewer_share / sum(weights)
    return sum(1 - math.exp(-scale * weight) for weight in weights) * TAIL_KBPS / 1000


def add_source_loads(
    source: str, regions: dict[str, str], links: list[Table], node_count: int, loads: LinkLoads
) -> None:
    """Add the traffic of the streams that are published at source to loads."""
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
        mbps = estimate_tail_mbps(len(subtree) / len(regions), node_count) / len(regions)
        mbps += recorded_mbps * (1 - unwatched_share + (copy_site in subtree))
        loads[frozenset((site, parent))] += mbps / 2


def estimate_link_loads(regions: dict[str, str], links: list[Table], node_count: int) -> LinkLoads:
    """Return the higher of each link's loads before and after the faults."""
    surviving_links = [
        link for link in links if link["sites"] != FAILED_TRUNK and FAILED_HUB not in link["sites"]
    ]
    peak_loads: LinkLoads = collections.defaultdict(float)
    for phase_links in (links, surviving_links):
        loads: LinkLoads = collections.defaultdict(float)
        for source in regions:
            add_source_loads(source, regions, phase_links, node_count, loads)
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


def create_workload(regions: dict[str, str], node_count: int) -> dict[str, list[Table]]:
    region_names = sorted(set(regions.values()))
    recorded_count = node_count // NODES_PER_RECORDED_STREAM
    regional_count = recorded_count * (100 - REPLAYED_PERCENT) // 100 // len(region_names)
    recorded_groups: list[Table] = [
        dict(group=region, count=regional_count, sites=[x for x in regions if regions[x] == region])
        for region in region_names
    ]
    replayed_count = recorded_count - regional_count * len(region_names)
    recorded_groups.append(dict(group="replayed", count=replayed_count))
    publishers: list[Table] = [
        dict(group="tail", count=STREAMS_PER_NODE * node_count, bitrate_kbps=TAIL_KBPS, fps=5)
        | dict(start_s=5, ramp_s=20, stop_ramp_s=12, record=False),
        dict(group="star", sites=[CELEBRITY_SITE], bitrate_kbps=4000, start_s=55),
    ]
    viewers: list[Table] = [
        dict(group="tail", count=VIEWERS_PER_NODE * node_count, zipf_exponent=ZIPF_EXPONENT)
        | dict(start_s=20, ramp_s=20, mean_watch_s=60),
        dict(group="star", count=CELEBRITY_VIEWERS_PER_NODE * node_count, start_s=55, ramp_s=2),
    ]
    for group in recorded_groups:
        publishers.append(group | dict(start_s=10, ramp_s=10))
        viewers.append(
            group
            | dict(count=VIEWERS_PER_RECORDED_STREAM * group["count"], remote_round_robin=True)
            | dict(start_s=20, ramp_s=10)
        )
    events: list[Table] = [
        dict(at_s=60, type="fail_link", sites=FAILED_TRUNK),
        dict(at_s=65, type="kill_site", site=FAILED_HUB),
        dict(at_s=70, type="switch_publisher", group="tail", count=SWITCHES_PER_NODE * node_count)
        | dict(to_sites=["cgk", "dxb", "gru", "mad"], spread_s=2, old_session="silent"),
        dict(at_s=75, type="replay", group="replayed", from_sites=["fra"]),
    ]
    return {"publishers": publishers, "viewers": viewers, "events": events}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--sites", type=int, default=90, choices=range(12, 91), metavar="12..90")
    arguments = parser.parse_args()
    if not arguments.sites <= arguments.nodes <= MAX_NODES_PER_SITE * arguments.sites:
        parser.error(f"--nodes must be 1 to {MAX_NODES_PER_SITE} times --sites")

    topology = tomllib.loads(TOPOLOGY_PATH.read_text())
    names = select_sites(topology, arguments.sites)
    links = [link for link in topology["links"] if set(link["sites"]) <= set(names)]
    regions = {site["name"]: site["region"] for site in topology["sites"] if site["name"] in names}
    loads = estimate_link_loads(regions, links, arguments.nodes)
    for link in links:
        load_mbps = loads[frozenset(link["sites"])]
        link["capacity_mbps"] = round(BASE_CAPACITY_MBPS + CAPACITY_HEADROOM * load_mbps)
    counts = allocate_nodes(names, loads, arguments.nodes)
    sites = [
        site | {"nodes": counts[site["name"]]}
        for site in topology["sites"]
        if site["name"] in names
    ]
    document = {"sites": sites, "links": links} | create_workload(regions, arguments.nodes)

    print(f"# Output of scripts/{parser.prog} --nodes {arguments.nodes} --sites {arguments.sites}")
    print(f'name = "scale-{arguments.nodes}"\nduration_s = 90')
    for key, tables in document.items():
        print(f"\n{key} = [")
        for table in tables:
            print("  {" + ", ".join(f"{k} = {json.dumps(v)}" for k, v in table.items()) + "},")
        print("]")


if __name__ == "__main__":
    main()
