#!/usr/bin/env python3
"""Measures the share of broken frames, late or undecodable, behind one last-mile profile.

All contestants run at the same time in a private network namespace, and their viewers get the same
seeds. A contestant is SERVER/PROTOCOL: zephyr/native, zephyr/flv, zephyr/whep,
zephyr/whep-low-delay, zephyr/webtransport, zephyr/websocket, nginx/rtmp, srt/srt, srt/srt-fec,
mediamtx/whep or srs/whep. The label of a --zephyr variant also names a server, and
`renditions` is Zephyr with a second, lower rendition.
"""

import argparse
import contextlib
import json
import math
import os
import pathlib
import statistics
import tempfile
import threading
import time

from benchmark_tools import add_variant_option
from last_mile_media import (
    AUDIO_TAG,
    DEADLINE_S,
    VIDEO_TAG,
    Arrivals,
    Tag,
    count_broken_frames,
    load_clip,
    load_low_rendition,
    loop_clip,
    measure_delays,
)
from last_mile_servers import (
    MediamtxServer,
    NginxServer,
    RenditionServer,
    Server,
    SrsServer,
    SrtServer,
    ZephyrServer,
    enter_network_namespace,
)
from last_mile_viewers import Run, Viewer

DEFAULT_CONTESTANTS = "zephyr/native zephyr/flv zephyr/whep nginx/rtmp srt/srt srt/srt-fec".split()
PEERS = {"nginx": NginxServer, "srt": SrtServer, "mediamtx": MediamtxServer, "srs": SrsServer}
# Half the round trip plus the jitter, for SRT's latency.
MAX_ONE_WAY_DELAYS_MS = {"wifi": 13, "4g": 40, "weak-4g": 70}
SERVER_START_S = 3
# MediaMTX refuses viewers until it has analyzed the tracks.
SOURCE_START_S = 3
# Even, so that the measurement starts with a keyframe.
JOIN_S = 12
DRAIN_S = 3
RESULT_TIMEOUT_S = 15

SentFrames = list[tuple[Tag, float]]


def feed_server(server: Server, start_time_s: float, delay_s: float, sent: SentFrames) -> None:
    """Play the clip in real time; `delay_s` stands in for a lossless backbone before a peer."""
    send_tag = server.connect_source()
    for tag in loop_clip(load_clip(server.uses_opus)):
        time.sleep(max(0, start_time_s + tag.time_ms / 1000 + delay_s - time.time()))
        if time.time() > server.run.end_time_s:
            return
        if JOIN_S <= tag.time_ms / 1000 < JOIN_S + server.arguments.duration_s:
            sent.append((tag, time.time() - delay_s))
        send_tag(tag)


def start_server(name: str, run: Run, arguments: argparse.Namespace) -> Server:
    if name in PEERS:
        return PEERS[name](run, arguments)
    if name == "renditions":
        return RenditionServer(run, arguments, [])
    variants = {words[0]: words[1:] for words in map(str.split, arguments.zephyr or ["zephyr"])}
    if name != "zephyr" and name not in variants:
        raise SystemExit(f"there is no server {name}; see --help")
    return ZephyrServer(run, arguments, variants.get(name, []))


def format_median_ms(delays: list[tuple[Tag, float]]) -> str:
    finite_delays = [delay_s for _, delay_s in delays if math.isfinite(delay_s)]
    return f"{1000 * statistics.median(finite_delays):.0f}" if finite_delays else "-"


def format_overhead(server: Server, viewers: list[Viewer]) -> str:
    """The downlinks' IP bytes over the bytes of the frames that arrived, minus 1."""
    tags = [*load_clip(server.uses_opus), *load_low_rendition().values()]
    sizes = {tag.get_fingerprint(): len(tag.body) for tag in tags}
    ip_bytes = media_bytes = 0
    for viewer in viewers:
        if viewer.counters_path.exists():
            ip_bytes += json.loads(viewer.counters_path.read_text())["downlink"]["ip_bytes"]
            media_bytes += sum(sizes.get(fingerprint, 0) for fingerprint, _ in viewer.arrivals)
    return f"{ip_bytes / media_bytes - 1:.0%}" if media_bytes else "-"


def format_row(label: str, server: Server, sent: SentFrames, viewers: list[Viewer]) -> str:
    def list_delays(arrivals: Arrivals, kind: int) -> SentFrames:
        arrivals = [(server.aliases.get(key, key), time_s) for key, time_s in arrivals]
        delays = measure_delays(sent, arrivals, kind)
        limit_s = DEADLINE_S + server.allowance_s
        return [(tag, min(each, DEADLINE_S) if each <= limit_s else each) for tag, each in delays]

    video = [list_delays(viewer.arrivals, VIDEO_TAG) for viewer in viewers]
    shares = [count_broken_frames(delays) / len(delays) for delays in video]
    frames = [entry for delays in video for entry in delays]
    audio = [entry for each in viewers for entry in list_delays(each.arrivals, AUDIO_TAG)]
    displays = [entry for each in viewers for entry in list_delays(each.displays, VIDEO_TAG)]
    audio_share = statistics.mean(delay_s <= DEADLINE_S for _, delay_s in audio)
    late_share = statistics.mean(DEADLINE_S < delay_s < math.inf for _, delay_s in frames)
    shown_share = statistics.mean(math.isfinite(delay_s) for _, delay_s in displays)
    return (
        f"| {label} | {statistics.mean(shares):.2%} ({min(shares):.1%}-{max(shares):.1%})"
        f" | {late_share:.2%} | {f'{audio_share:.2%}' if audio_share else '-'}"
        f" | {format_median_ms(frames)} | {format_overhead(server, viewers)}"
        f" | {f'{shown_share:.1%}, {format_median_ms(displays)}' if shown_share else '-'} |"
    )


def compare_contestants(run: Run, arguments: argparse.Namespace) -> None:
    names = dict.fromkeys(label.split("/")[0] for label in arguments.contestants)
    servers = {name: start_server(name, run, arguments) for name in names}
    time.sleep(SERVER_START_S)
    start_time_s = time.time()
    run.end_time_s = start_time_s + JOIN_S + arguments.duration_s + DRAIN_S
    sent: dict[str, SentFrames] = {name: [] for name in servers}
    for name, server in servers.items():
        delay_s = 0 if server.has_backbone else arguments.backbone_delay_ms / 1000
        feed = (server, start_time_s, delay_s, sent[name])
        threading.Thread(target=feed_server, args=feed, daemon=True).start()
    time.sleep(SOURCE_START_S)
    viewers = {}
    for label in arguments.contestants:
        name, protocol = label.split("/")
        is_browser = protocol.startswith(("whep", "web"))
        count = arguments.browser_viewers if is_browser else arguments.viewers
        seeds = range(1000 * arguments.seed, 1000 * arguments.seed + count)
        viewers[label] = [servers[name].start_viewer(protocol, seed) for seed in seeds]
    time.sleep(run.end_time_s - time.time())
    while not all(viewer.arrivals for viewer in run.viewers):
        if time.time() > run.end_time_s + RESULT_TIMEOUT_S:
            print("A viewer received nothing:", (run.directory / "processes.log").read_text())
            break
        time.sleep(0.1)
    run.stop_viewers()

    print(
        "| Contestant | Broken video (range) | Late video | Audio on time | Delay p50, ms"
        " | Overhead | Displayed, p50 in ms |\n" + "| --- " * 7 + "|"
    )
    for label, group in viewers.items():
        name = label.split("/")[0]
        print(format_row(label, servers[name], sent[name], group), flush=True)
    if arguments.statistics:
        reports = {label: [each.statistics for each in group] for label, group in viewers.items()}
        arguments.statistics.write_text(json.dumps(reports, indent=2))


def resolve_path(path: str) -> str:
    return os.path.abspath(path)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("contestants", nargs="*", default=DEFAULT_CONTESTANTS)
    parser.add_argument("--profile", default="4g", choices=MAX_ONE_WAY_DELAYS_MS)
    parser.add_argument("--set", action="append", default=[], help="a profile's KEY=VALUE")
    parser.add_argument("--backbone-delay-ms", type=float, default=20, help="before the edge")
    parser.add_argument(
        "--route", nargs=3, metavar=("SCENARIO", "FROM", "TO"), help="Zephyr's backbone instead"
    )
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--viewers", type=int, default=6, help="of each contestant but WHEP")
    parser.add_argument("--browser-viewers", type=int, default=2)
    parser.add_argument("--browser", choices=["chromium", "firefox"], default="chromium")
    parser.add_argument("--srt-filter", default="fec,cols:10,rows:5,arq:always")
    parser.add_argument("--srs", type=resolve_path, metavar="BINARY")
    parser.add_argument("--mediamtx", type=resolve_path, metavar="BINARY")
    parser.add_argument("--statistics", type=pathlib.Path, help="JSON file for the browsers' own")
    add_variant_option(parser)
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    arguments.max_one_way_delay_ms = MAX_ONE_WAY_DELAYS_MS[arguments.profile]
    return arguments


def main() -> None:
    arguments = parse_arguments()
    enter_network_namespace(arguments.is_isolated)
    load_clip(uses_opus=True)
    load_low_rendition()
    options = [f"--profile={arguments.profile}", *(f"--set={each}" for each in arguments.set)]
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        compare_contestants(Run(stack, pathlib.Path(directory), options), arguments)


if __name__ == "__main__":
    main()
