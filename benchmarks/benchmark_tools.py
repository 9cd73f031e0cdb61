"""Processes, ports, test media and command-line options that the benchmarks share."""

import argparse
import contextlib
import os
import pathlib
import socket
import subprocess
from collections.abc import Sequence

BUILD_DIRECTORY = pathlib.Path(__file__).resolve().parents[1] / "build/release"


def start_process(
    stack: contextlib.ExitStack, command: Sequence[object], stderr: int | None = None
) -> subprocess.Popen[str]:
    """Start `command`, whose output is piped, and kill it when `stack` closes."""
    words = [str(word) for word in command]
    process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=stderr, text=True)
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def find_free_ports(count: int) -> list[int]:
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in listeners]
    for listener in listeners:
        listener.close()
    return ports


def read_cpu_seconds(pid: int) -> float:
    """Return the user and system time of all threads."""
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def ensure_clip(has_audio: bool = True) -> pathlib.Path:
    """Return a file with 10 s of 2.9 Mbit/s H.264 and AAC with a keyframe every 2 s."""
    path = BUILD_DIRECTORY / ("benchmark-clip.flv" if has_audio else "benchmark-video.flv")
    command = (
        "ffmpeg -nostdin -loglevel error -f lavfi -i testsrc2=size=1280x720:rate=30 -f lavfi"
        " -i anoisesrc=sample_rate=44100:seed=1 -t 10 -c:v libx264 -preset veryfast -g 60 -bf 0"
        " -sc_threshold 0 -b:v 2770k -maxrate 2770k -bufsize 2770k -c:a aac -ac 2 -b:a 128k"
    )
    if not path.exists():
        subprocess.run([*command.split(), *([] if has_audio else ["-an"]), str(path)], check=True)
    return path


def add_variant_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--zephyr", action="append", metavar="'LABEL [BINARY] [KEY=VALUE]...'", help="a variant"
    )


def parse_variant(words: list[str]) -> tuple[str, list[str]]:
    """Return the binary and the KEY=VALUE settings among the words after a variant's label."""
    binary = next((word for word in words if "=" not in word), str(BUILD_DIRECTORY / "zephyr"))
    return binary, [word for word in words if "=" in word]
