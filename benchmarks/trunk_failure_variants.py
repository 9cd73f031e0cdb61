"""Writes seeded variants of herd.toml in which the trunk fails shortly after heavy loss:
trunk_failure_variants.py DIRECTORY SEED_COUNT [LOAD_DIVISOR].

The alternates have unequal capacities, and the nearest one holds under half of the load.
LOAD_DIVISOR divides the clients and the capacities."""
import random
import sys
import tomllib
from pathlib import Path

from testbed_run import Table, format_toml

HERD_PATH = Path(__file__).resolve().parents[1] / "scenarios/herd.toml"
TRUNK = ["sin", "fra"]
TRUNK_LOAD_MBPS = 1550
# The bottleneck of each alternate, nearest first, and the links that must carry as much.
ALTERNATES: list[tuple[list[str], list[list[str]]]] = [
    (["sin", "dxb"], [["dxb", "fra"]]),
    (["bkk", "ruh"], [["ruh", "ist"]]),
    (["cgk", "ist"], []),
]


def create_variant(seed: int) -> Table:
    generator = random.Random(seed)
    scenario = tomllib.loads(HERD_PATH.read_text())
    links = {tuple(link["sites"]): link for link in scenario["links"]}
    nearest_share = generator.uniform(0.2, 0.48)
    other_share = generator.uniform(1.4, 1.9) - nearest_share
    split = generator.uniform(0.3, 0.7)
    shares = [nearest_share, split * other_share, (1 - split) * other_share]
    for (bottleneck, next_links), share in zip(ALTERNATES, shares):
        links[tuple(bottleneck)]["capacity_mbps"] = round(share * TRUNK_LOAD_MBPS)
        for sites in next_links:
            links[tuple(sites)]["capacity_mbps"] = round(1.25 * share * TRUNK_LOAD_MBPS)
    for site, share in (("bkk", shares[1]), ("cgk", shares[2])):
        link = links[site, "sin"]
        link["capacity_mbps"] = max(link["capacity_mbps"], round(share * TRUNK_LOAD_MBPS))
    links["ist", "fra"]["capacity_mbps"] = round(1.1 * other_share * TRUNK_LOAD_MBPS)
    for link in links.values():
        link["delay_ms"] = round(link["delay_ms"] * generator.uniform(0.85, 1.15), 1)
    loss_start_s = generator.uniform(19, 20)
    loss_end_s = loss_start_s + generator.uniform(2, 6)
    # The streams return to the trunk within 10 s after a hold-down of a few seconds.
    failure_s = loss_end_s + generator.uniform(9, 18)
    events = [
        dict(at_s=loss_start_s, type="set_link", loss_percent=generator.uniform(15, 45)),
        dict(at_s=loss_end_s, type="set_link", loss_percent=0.05),
        dict(at_s=failure_s, type="fail_link"),
    ]
    return scenario | {
        "name": "trunk-failure",
        "seed": seed,
        "duration_s": round(failure_s + 6),
        "events": [event | {"sites": TRUNK} for event in events],
    }


def divide_load(scenario: Table, load_divisor: int) -> Table:
    for group in scenario["publishers"] + scenario["viewers"]:
        group["count"] //= load_divisor
    for link in scenario["links"]:
        link["capacity_mbps"] /= load_divisor
    return scenario


if __name__ == "__main__":
    divisor = int(sys.argv[3]) if len(sys.argv) > 3 else 1
    for variant_seed in range(1, int(sys.argv[2]) + 1):
        items = divide_load(create_variant(variant_seed), divisor).items()
        text = "".join(f"{key} = {format_toml(value)}\n" for key, value in items)
        Path(sys.argv[1], f"trunk-failure-{variant_seed}.toml").write_text(text)
