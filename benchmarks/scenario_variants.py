"""Writes seeded scenarios for overlay_simulation: scenario_variants.py DIRECTORY SEED_COUNT."""
import random
import sys
from pathlib import Path

REGIONS = {"src": "southeast-asia", "hub": "middle-east", "alt": "middle-east",
           "far": "americas", "dst": "europe", "out": "europe"}
DELAYS_MS = {("src", "hub"): 35, ("hub", "dst"): 30, ("src", "alt"): 45, ("alt", "dst"): 42,
             ("src", "far"): 70, ("far", "dst"): 60, ("dst", "out"): 8, ("alt", "out"): 48,
             ("hub", "alt"): 12}
TRUNK = ["hub", "dst"]
KINDS = ["capacity", "capacity3", "thin", "thin6", "herd", "loss", "shed", "flap", "site",
         "nodes", "noise", "full", "short", "narrow", "narrow3", "narrowstep"]


def format_table(name: str, /, **values: object) -> str:
    lines = (f"{key} = {str(value).lower() if isinstance(value, bool) else repr(value)}\n"
             for key, value in values.items())
    return f"[[{name}]]\n" + "".join(lines)


def create_variant(kind: str, seed: int) -> str:
    generator = random.Random(f"{kind}-{seed}")
    node_count = {"capacity3": 3, "thin": 3, "nodes": 3, "narrow3": 3, "thin6": 6}.get(kind, 1)
    scale = generator.uniform(0.7, 2.2)
    text = f'name = "{kind}"\nseed = {seed}\nduration_s = 24\n'
    for index, (name, region) in enumerate(REGIONS.items()):
        text += format_table("sites", name=name, region=region, latitude=10.0,
                             longitude=20.0 * index, nodes=node_count)
    for sites, delay_ms in DELAYS_MS.items():
        is_alternate = "alt" in sites or "far" in sites
        capacity_mbps = 400 if kind.startswith("thin") else 70
        if is_alternate and kind in ("herd", "shed", "capacity", "capacity3", "full"):
            capacity_mbps = 9 if kind == "shed" else generator.randint(18, 30)
        if is_alternate and kind.startswith("narrow"):
            capacity_mbps = 2
        if kind == "full" and not is_alternate:
            capacity_mbps = generator.randint(24, 32)
        loss_percent = generator.uniform(*((0.3, 2.5) if kind == "noise" else (0.05, 0.5)))
        if kind == "noise" and "alt" in sites and "hub" not in sites:
            delay_ms = 33
        if kind == "short" and list(sites) == TRUNK:
            delay_ms = 4
        text += format_table("links", sites=list(sites), delay_ms=delay_ms * scale,
                             jitter_ms=delay_ms / 25, loss_percent=loss_percent,
                             loss_burst_packets=generator.choice([1.0, 2.0, 4.0]),
                             capacity_mbps=capacity_mbps)
    for group, count, bitrates, fps in (("head", 4, [1500, 3000], 30), ("tail", 90, [80, 300], 10)):
        text += format_table("publishers", group=group, count=count, sites=["src", "hub"],
                             bitrate_kbps=bitrates, fps=fps, ramp_s=2.0, record=False)
        text += format_table("viewers", group=group, count=60 if group == "head" else 200,
                             sites=["dst", "out"], zipf_exponent=0.5, start_s=2.0, ramp_s=2.0)
    start_s = generator.uniform(7, 8)

    def add_event(offset_s: float, event_type: str, **values: object) -> str:
        return format_table("events", at_s=start_s + offset_s, type=event_type, **values)

    if kind.startswith(("capacity", "thin")):
        text += add_event(0, "set_link", sites=TRUNK, capacity_mbps=generator.randint(6, 20))
        text += add_event(9, "set_link", sites=TRUNK, capacity_mbps=400 if "thin" in kind else 70)
    elif kind in ("herd", "loss", "short"):
        loss_percent = generator.uniform(*((20, 45) if kind != "loss" else (7, 16)))
        text += add_event(0, "set_link", sites=TRUNK, loss_percent=loss_percent)
        text += add_event(6, "set_link", sites=TRUNK, loss_percent=0.2)
    elif kind == "narrowstep":
        text += add_event(0, "set_link", sites=TRUNK, loss_percent=generator.uniform(8, 25),
                          delay_ms=30 * scale + generator.uniform(20, 50))
    elif kind.startswith("narrow"):
        text += add_event(0, "set_link", sites=TRUNK, capacity_mbps=generator.randint(18, 32))
    elif kind == "shed":
        text += add_event(0, "fail_link", sites=TRUNK) + add_event(10, "restore_link", sites=TRUNK)
    elif kind == "flap":
        for offset_s in (0, 3, 9, 13):
            text += add_event(offset_s, "fail_link", sites=TRUNK)
            text += add_event(offset_s + generator.uniform(0.2, 1.2), "restore_link", sites=TRUNK)
    elif kind == "site":
        text = text.replace("['src', 'hub']\nbitrate", "['src']\nbitrate")
        text += add_event(0, "kill_site", site="hub")
    elif kind == "nodes":
        text = text.replace("['src', 'hub']\nbitrate", "['src']\nbitrate")
        for index in range(3):
            text += add_event(4 * index, "pause_node", site="hub", node=index,
                              duration_s=generator.uniform(0.15, 1.5))
    return text


if __name__ == "__main__":
    for kind in KINDS:
        for seed in range(1, int(sys.argv[2]) + 1):
            Path(sys.argv[1], f"{kind}-{seed}.toml").write_text(create_variant(kind, seed))
