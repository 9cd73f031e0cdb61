"""Counts the video frames of an SRT publisher behind a lossy uplink that are played and recorded.

ffmpeg sends 2.9 Mbit/s with a keyframe every 2 s. One viewer is at the ingest site, and one at a
site with a round trip of 350 ms.
"""

import argparse
import concurrent.futures
import contextlib
import itertools
import json
import pathlib
import subprocess
import tempfile
import time

from benchmark_tools import add_variant_option, ensure_clip, parse_variant, start_process

SCENARIO = """name = "srt-uplink"
seed = 1
duration_s = 10
[[sites]]
name = "near"
region = "europe"
latitude = 0.0
longitude = 0.0
[[sites]]
name = "second"
region = "europe"
latitude = 0.0
longitude = 0.0
[[sites]]
name = "far"
region = "asia"
latitude = 0.0
longitude = 0.0
[[links]]
sites = ["near", "second"]
delay_ms = 2.0
capacity_mbps = 400
[[links]]
sites = ["near", "far"]
delay_ms = 175.0
capacity_mbps = 400
"""
# The round trip in milliseconds, and the loss in percent.
UPLINKS = [(50, 0), (50, 1), (100, 2), (100, 5), (200, 2)]
CLIP_REPETITIONS = 4


def count_video_frames(path: pathlib.Path) -> int:
    command = ["ffprobe", "-v", "quiet", "-select_streams", "v", "-show_entries", "packet=size"]
    result = subprocess.run([*command, "-of", "csv", path], capture_output=True)
    return result.stdout.count(b"packet,")


def measure_uplink(
    binary: str, directory: pathlib.Path, query: str, seed: int, uplink: tuple[int, int]
) -> list[int]:
    """Return the frames of the near viewer, of the far viewer and of the recording."""
    cluster = json.loads((directory / "state/cluster.json").read_text())
    nodes = {node["site"]: node for node in cluster["nodes"]}
    stream = f"europe.show-{uplink[0]}-{uplink[1]}"
    paths = [directory / f"{stream}-{name}.flv" for name in ("near", "far", "replay")]
    token_command = [binary, "token", "--state-dir", f"{directory}/state", "--publish", stream]
    token = subprocess.check_output(token_command, text=True).strip()
    with contextlib.ExitStack() as stack:
        target = nodes["near"]["srt_url"].removeprefix("srt://")
        options = [f"--delay-ms={uplink[0] / 2}", f"--loss-percent={uplink[1]}", f"--seed={seed}"]
        proxy = start_process(stack, [binary, "emulate", f"--target={target}", *options])
        assert proxy.stdout
        port = json.loads(proxy.stdout.readline())["listen"].rpartition(":")[2]
        for site, path in zip(("near", "far"), paths):
            edge = nodes[site]["native_address"]
            command = [binary, "watch", "--edge", edge, stream, "-o", str(path)]
            viewer = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(viewer.kill)
        time.sleep(2)
        subprocess.run(
            f"ffmpeg -nostdin -v quiet -re -stream_loop {CLIP_REPETITIONS - 1} -i {ensure_clip()}"
            f" -c copy -pes_payload_size 0 -f mpegts -srt_streamid live/{stream}?token={token}"
            f" srt://127.0.0.1:{port}?linger=1&{query}".split()
        )
        time.sleep(8)
    edge = nodes["near"]["native_address"]
    subprocess.run([binary, "replay", "--edge", edge, stream, "-o", paths[2]], capture_output=True)
    return [count_video_frames(path) for path in paths]


def measure_variant(variant: str, query: str, seed: int) -> None:
    label, *words = variant.split()
    binary, settings = parse_variant(words)
    with tempfile.TemporaryDirectory() as name:
        directory = pathlib.Path(name)
        (directory / "scenario.toml").write_text(SCENARIO)
        command = [binary, "up", f"{name}/scenario.toml", "--state-dir", f"{name}/state"]
        command += [word for setting in settings for word in ("--set", setting)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as cluster:
            try:
                while cluster.poll() is None and not (directory / "state/cluster.json").exists():
                    time.sleep(0.1)
                with concurrent.futures.ThreadPoolExecutor(len(UPLINKS)) as executor:
                    futures = [
                        executor.submit(measure_uplink, binary, directory, query, seed, uplink)
                        for uplink in UPLINKS
                    ]
                    cells = ["/".join(map(str, future.result())) for future in futures]
            finally:
                cluster.terminate()
    print(" | ".join([label, str(seed), *cells]), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_variant_option(parser)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--query", default="", help="further options of the caller's URL")
    arguments = parser.parse_args()
    print(f"near/far/recorded of {CLIP_REPETITIONS * count_video_frames(ensure_clip())} frames")
    print(" | ".join(["variant", "seed", *(f"{ms} ms, {loss}%" for ms, loss in UPLINKS)]))
    for seed, variant in itertools.product(arguments.seeds, arguments.zephyr or ["default"]):
        measure_variant(variant, arguments.query, seed)


if __name__ == "__main__":
    main()
