"""Simulates topologies whose links lose in long bursts, with and without the code across paths.

Prints the decodable share and the link cost of each. `--write DIRECTORY` saves the scenarios, which
`zephyr run` accepts too. See docs/internals/path-coding.md.
"""

import argparse
import concurrent.futures
import json
import pathlib
import re
import statistics
import subprocess
import tempfile
from collections.abc import Sequence
from typing import Any

from benchmark_tools import BUILD_DIRECTORY
from testbed_run import Table, format_toml

STREAM_MBPS = 3
WEST_SITES = ("src", "hub", "w0", "w1", "w2")
# The delays in ms of each path: to the bursty link, on it, and after it.
OCEAN_PATHS = ((20, 125, 30), (28, 118, 36), (24, 135, 33))


def build_link(first: str, second: str, delay_ms: float, mbps: float, **loss: float) -> Table:
    conditions = {"delay_ms": delay_ms, "jitter_ms": 0.04 * delay_ms, "capacity_mbps": mbps}
    return {"sites": [first, second], **conditions, **loss}


def build_scenario(
    paths: Sequence[tuple[int, int, int]] = OCEAN_PATHS,
    *,
    stream_count: int = 40,
    capacities: Sequence[float] = (2, 2, 2),
    loss_percents: Sequence[float] = (5, 5, 5),
    burst_ms: float = 20,
    access_delay_ms: int = 0,
    publisher_sites: Sequence[str] = ("src",),
    viewer_sites: Sequence[str] = ("dst",),
    node_count: int = 1,
    events: Sequence[Table] = (),
) -> Table:
    """`capacities` are multiples of the media rate. With `access_delay_ms`, one link at each end
    is common to all paths."""
    media_mbps = max(stream_count, 10) * STREAM_MBPS
    start, end = ("hub", "join") if access_delay_ms else ("src", "dst")
    links = []
    if access_delay_ms:
        links.append(build_link("src", "hub", access_delay_ms, 2 * media_mbps, loss_percent=0.5))
        links.append(build_link("join", "dst", access_delay_ms, 2 * media_mbps, loss_percent=0.5))
    for index, (first_ms, long_ms, last_ms) in enumerate(paths):
        west, east, mbps = f"w{index}", f"e{index}", capacities[index] * media_mbps
        loss = {"loss_percent": loss_percents[index], "loss_burst_ms": burst_ms}
        links.append(build_link(start, west, first_ms, 4 * media_mbps))
        links.append(build_link(west, east, long_ms, mbps, **loss))
        links.append(build_link(east, end, last_ms, 4 * media_mbps))
    sites = [
        {
            "name": name,
            "region": "west" if name in WEST_SITES else "east",
            "latitude": float(index),
            "longitude": 100.0 if name in WEST_SITES else -100.0,
            "nodes": node_count,
        }
        for index, name in enumerate(sorted({name for link in links for name in link["sites"]}))
    ]
    publishers = {"group": "live", "count": stream_count, "sites": list(publisher_sites)}
    viewers = {"group": "live", "count": 4 * stream_count, "sites": list(viewer_sites)}
    return {
        "duration_s": 120,
        "sites": sites,
        "links": links,
        "publishers": [{**publishers, "ramp_s": 3, "record": False, "keyframe_requests": False}],
        "viewers": [{**viewers, "zipf_exponent": 0, "start_s": 3, "ramp_s": 5}],
        "events": list(events),
    }


def build_event(event_type: str, **fields: Any) -> list[Table]:
    return [{"at_s": 30, "type": event_type, **fields}]


SCENARIOS = {
    "three-paths": build_scenario(),
    "two-paths": build_scenario(OCEAN_PATHS[:2]),
    "one-path": build_scenario(OCEAN_PATHS[:1]),
    "one-stream": build_scenario(stream_count=1),
    "five-streams": build_scenario(stream_count=5),
    "unequal-delays": build_scenario(((10, 100, 15), (35, 140, 30), (45, 170, 50))),
    "no-retransmission": build_scenario(((30, 165, 40), (35, 170, 45), (25, 180, 50))),
    "unequal-capacities": build_scenario(capacities=(2, 0.3, 1)),
    "busy-links": build_scenario(OCEAN_PATHS[:2], capacities=(1.5, 0.6)),
    "full-links": build_scenario(OCEAN_PATHS[:2], capacities=(1.3, 0.25)),
    "unequal-loss": build_scenario(loss_percents=(3, 8, 5)),
    "slow-clean-path": build_scenario(((20, 125, 30), (50, 190, 50)), loss_percents=(4, 0)),
    "longer-bursts": build_scenario(loss_percents=(2, 2, 2), burst_ms=40),
    "shorter-bursts": build_scenario(burst_ms=5),
    "short-links": build_scenario(((20, 15, 30), (28, 18, 36), (24, 22, 33))),
    "mid-path": build_scenario(((10, 110, 15), (15, 105, 20), (12, 120, 18)), access_delay_ms=25),
    "multicast": build_scenario(viewer_sites=("w0", "e0", "e2", "dst")),
    "three-sources": build_scenario(publisher_sites=("src", "w0", "w1")),
    "large-sites": build_scenario(node_count=5),
    "link-failure": build_scenario(events=build_event("fail_link", sites=["w1", "e1"])),
    "transit-failure": build_scenario(events=build_event("kill_site", site="e0")),
    "decoder-failure": build_scenario(
        access_delay_ms=15, node_count=2, events=build_event("kill_node", site="join", node=0)
    ),
}


def write_scenario(name: str, directory: pathlib.Path) -> pathlib.Path:
    path = directory / f"{name}.toml"
    path.write_text(
        "".join(f"{key} = {format_toml(value)}\n" for key, value in SCENARIOS[name].items())
    )
    return path


def simulate_scenario(command: Sequence[str]) -> dict[str, float]:
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    *_, summary, cost = output.splitlines()
    figures = {name: float(value) for name, value in re.findall(r"(\w+) ([\d.]+)", summary)}
    return {**figures, "link_cost_ratio": json.loads(cost)["link_cost_ratio"]}


def format_results(results: Sequence[dict[str, float]]) -> str:
    decodable_percents = [100 * result["decodable_ratio"] for result in results]
    return (
        f"{statistics.mean(decodable_percents):7.3f} ({min(decodable_percents):6.2f}) "
        f"{statistics.mean(result['link_cost_ratio'] for result in results):5.2f} "
        f"{max(result['max_stall_ms'] for result in results):5.0f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(SCENARIOS)}")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--simulator", default=str(BUILD_DIRECTORY / "bin/overlay_simulation"))
    parser.add_argument(
        "--residual-loss",
        type=float,
        nargs="+",
        default=[0, 8e-6],
        help="a column for each target of the code; 0 turns the code off",
    )
    parser.add_argument("--write", type=pathlib.Path, metavar="DIRECTORY")
    arguments = parser.parse_args()
    names = arguments.names or list(SCENARIOS)
    if unknown_names := set(names) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    options = [
        f"--path-code-residual-loss={loss}" if loss else "--no-path-coding"
        for loss in arguments.residual_loss
    ]
    print("decodable % (worst seed), link cost, longest stall in ms; with", ", ".join(options))
    with (
        tempfile.TemporaryDirectory() as directory,
        concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor,
    ):
        rows = {}
        for name in names:
            path = write_scenario(name, arguments.write or pathlib.Path(directory))
            commands = [[arguments.simulator, str(path), option] for option in options]
            rows[name] = [
                executor.map(
                    simulate_scenario, [[*command, f"--seed={seed}"] for seed in arguments.seeds]
                )
                for command in commands
            ]
        for name, cells in rows.items():
            results = " | ".join(format_results(list(cell)) for cell in cells)
            print(f"{name:20} {results}", flush=True)


if __name__ == "__main__":
    main()
