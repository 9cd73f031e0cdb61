#!/usr/bin/python3
"""Time the listing, HLS replay, download and deletion of recordings of several lengths."""

import argparse
import contextlib
import json
import os
import pathlib
import subprocess
import tempfile
import time
import urllib.request
from typing import Any

from benchmark_tools import BUILD_DIRECTORY

Node = dict[str, Any]
FFMPEG = ["ffmpeg", "-nostdin", "-loglevel", "error"]
SOURCE_DURATION_S = 10


def send_request(url: str, method: str = "GET") -> tuple[float, int, bytes]:
    """Return the duration, the size of the body, and its last MiB."""
    start_time, size, chunk = time.monotonic(), 0, b""
    with urllib.request.urlopen(urllib.request.Request(url, method=method), timeout=120) as reply:
        while data := reply.read(1 << 20):
            size, chunk = size + len(data), data
    return time.monotonic() - start_time, size, chunk


def record_broadcast(ingest: Node, name: str, source: pathlib.Path, duration_s: int) -> int:
    """Publish much faster than real time. Return the generation once it is finished."""
    loops = ["-stream_loop", str(duration_s // SOURCE_DURATION_S - 1), "-readrate", "60"]
    url = f"{ingest['rtmp_url']}/live/{name}"
    subprocess.run([*FFMPEG, *loops, "-i", source, "-c", "copy", "-f", "flv", url], check=True)
    while True:
        time.sleep(1)
        body = send_request(f"{ingest['admin_url']}/v1/streams/{name}/broadcasts")[2]
        if (broadcasts := json.loads(body)["broadcasts"]) and broadcasts[-1]["is_finished"]:
            return int(broadcasts[-1]["generation"])


def print_requests(label: str, urls: list[str], method: str = "GET") -> bytes:
    """Return the end of the first response."""
    results = [send_request(url, method) for url in urls]
    durations = ", ".join(f"{result[0]:.3f}" for result in results)
    print(f"  {label}: {durations} s; {results[0][1]} bytes", flush=True)
    return results[0][2]


def print_native_replay(binary: str, edge: Node, name: str) -> None:
    command = [binary, "replay", name, f"--edge={edge['native_address']}", "-o", os.devnull]
    start_time = time.monotonic()
    subprocess.run(command, check=True, stderr=subprocess.DEVNULL)
    print(f"  `zephyr replay` of both: {time.monotonic() - start_time:.3f} s", flush=True)


def measure_recording(
    binary: str, ingest: Node, edge: Node, source: pathlib.Path, duration_s: int
) -> None:
    """The edge caches segments, so no two requests share any, unless they cover a broadcast."""
    name = f"{ingest['region']}.recording-{duration_s}"
    generations = [record_broadcast(ingest, name, source, duration_s) for _ in range(2)]
    first, second = (f"generation={generation}" for generation in generations)
    replay_url = f"{edge['http_url']}/replay/{name}/"
    admin_url = f"{edge['admin_url']}/v1/streams/{name}"
    print(f"two broadcasts of {duration_s} s from {ingest['site']}, requested at {edge['site']}")
    print_requests("broadcast list", [f"{admin_url}/broadcasts"] * 3)
    playlist = print_requests("playlist of both", [f"{replay_url}index.m3u8"] * 3).decode()
    paths = [line for line in playlist.splitlines()[1:] if line and not line.startswith("#")]
    print_requests("HLS segment", [replay_url + path for path in paths[2:12:4]])
    starts_s = [duration_s * index // 4 for index in (1, 2, 3)]
    clips = [f"{first}&start={start_s + 6}&end={start_s + 16}" for start_s in starts_s]
    print_requests("playlist of a 10 s clip", [f"{replay_url}index.m3u8?{clip}" for clip in clips])
    print_requests("MP4 of that clip", [f"{replay_url}recording.mp4?{clip}" for clip in clips])
    print_requests("MP4 of one", [f"{replay_url}recording.mp4?{second}"])
    local_url = f"{ingest['http_url']}/replay/{name}/recording.mp4?{second}"
    print_requests("the same at its store", [local_url])
    print_native_replay(binary, edge, name)
    for label, query in (("deletion of one", f"?{second}"), ("deletion of all", "")):
        body = print_requests(label, [f"{admin_url}/recordings{query}"], "DELETE")
        if not json.loads(body)["is_erased"]:
            raise RuntimeError(f"the {label} answered {body.decode()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--binary", default=BUILD_DIRECTORY / "zephyr")
    parser.add_argument("--durations-s", type=int, nargs="+", default=[60, 3600])
    parser.add_argument("--bitrate-kbps", type=int, default=500)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        source = directory / "source.flv"
        encoding = (
            f"-f lavfi -i testsrc2=size=640x360:rate=30 -f lavfi -i sine -t {SOURCE_DURATION_S}"
            f" -c:v libx264 -preset ultrafast -g 60 -b:v {arguments.bitrate_kbps}k -c:a aac"
        )
        subprocess.run([*FFMPEG, *encoding.split(), source], check=True)
        command = [arguments.binary, "up", arguments.scenario, "--state-dir", directory / "state"]
        command += ["--set", "auth.anonymous_publish=true", "--set", "auth.anonymous_replay=true"]
        cluster = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(cluster.terminate)
        while not (directory / "state/cluster.json").exists():
            if cluster.poll() is not None:
                raise RuntimeError(f"zephyr up exited with {cluster.returncode}")
            time.sleep(0.2)
        nodes = json.loads((directory / "state/cluster.json").read_text())["nodes"]
        for duration_s in arguments.durations_s:
            measure_recording(arguments.binary, nodes[-1], nodes[0], source, duration_s)


if __name__ == "__main__":
    main()
