#!/usr/bin/env python3
"""Measures a lone relay's CPU time for ffmpeg publishers on RTMP, SRT and WHIP, without recording.

WHIP needs ffmpeg 8 or later, such as that of `make build/ffmpeg/bin/ffmpeg`.
"""

import argparse
import contextlib
import pathlib
import statistics
import subprocess
import tempfile
import time

from benchmark_tools import (
    BUILD_DIRECTORY,
    add_variant_option,
    ensure_clip,
    parse_variant,
    read_cpu_seconds,
    start_process,
)
from transit_network import enter_private_network

OUTPUT_OPTIONS = {
    "rtmp": "-f flv rtmp://127.0.0.1/live/{stream}",
    "srt": "-f mpegts -srt_streamid #!::r=live/{stream},m=publish srt://127.0.0.1:1935",
    "whip": "-f whip http://127.0.0.1:8080/live/{stream}/whip",
}
START_TIME_S = 3
# The streams' frames then do not coincide.
START_INTERVAL_S = 0.047


def measure_cores(
    words: list[str], protocol: str, count: int, source: pathlib.Path, arguments: argparse.Namespace
) -> float:
    """Return the relay's cores with `count` publishers."""
    binary, settings = parse_variant(words)
    settings += ["auth.anonymous_publish=true", "record.enabled=false", "edge.workers=1"]
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        command = [binary, "relay", f"--data-dir={directory}"]
        command += [f"--set={setting}" for setting in settings]
        relay = start_process(stack, command, stderr=subprocess.DEVNULL)
        time.sleep(START_TIME_S)
        publishers = []
        ffmpeg = arguments.whip_ffmpeg if protocol == "whip" else "ffmpeg"
        for index in range(count):
            output = OUTPUT_OPTIONS[protocol].format(stream=f"show{index}").split()
            command = [ffmpeg, "-nostdin", "-loglevel", "error", "-re", "-i", str(source)]
            publishers.append(start_process(stack, [*command, "-c", "copy", *output]))
            time.sleep(START_INTERVAL_S)
        time.sleep(START_TIME_S)
        start_cpu_s = read_cpu_seconds(relay.pid)
        time.sleep(arguments.duration_s)
        cpu_s = read_cpu_seconds(relay.pid) - start_cpu_s
        if any(publisher.poll() is not None for publisher in publishers):
            raise SystemExit(f"a {protocol} publisher exited during the measurement")
    return cpu_s / float(arguments.duration_s)


def write_source(path: pathlib.Path, audio_codec: str) -> pathlib.Path:
    command = ["ffmpeg", "-loglevel", "error", "-stream_loop", "8", "-i", str(ensure_clip())]
    subprocess.run([*command, "-c:v", "copy", "-c:a", audio_codec, path], check=True)
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--protocol", action="append", choices=OUTPUT_OPTIONS)
    parser.add_argument("--publishers", type=int, nargs="+", default=[1, 100], help="2.9 Mbit/s")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=5)
    parser.add_argument("--whip-ffmpeg", default=BUILD_DIRECTORY.parent / "ffmpeg/bin/ffmpeg")
    add_variant_option(parser)
    arguments = enter_private_network(parser)
    variants = {label: words for label, *words in map(str.split, arguments.zephyr or ["zephyr"])}
    print("| Relay | Protocol | Publishers | Percent of a core (range) |\n" + "| --- " * 4 + "|")
    with tempfile.TemporaryDirectory() as directory:
        for protocol in arguments.protocol or OUTPUT_OPTIONS:
            audio_codec = "libopus" if protocol == "whip" else "copy"
            source = write_source(pathlib.Path(directory, f"{protocol}.mp4"), audio_codec)
            for count in arguments.publishers:
                samples: dict[str, list[float]] = {label: [] for label in variants}
                for _ in range(arguments.repeats):
                    for label, words in variants.items():
                        cores = measure_cores(words, protocol, count, source, arguments)
                        samples[label].append(100 * cores)
                for label, values in samples.items():
                    print(
                        f"| {label} | {protocol} | {count} | {statistics.median(values):.1f}"
                        f" ({min(values):.1f}-{max(values):.1f}) |",
                        flush=True,
                    )


if __name__ == "__main__":
    main()
