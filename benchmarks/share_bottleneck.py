"""Measure a bulk TCP download that shares one access link with a native viewer.

Run it as root. It prints the download's rate and what `zephyr watch` received, for each TCP
congestion control.
"""

import argparse
import contextlib
import json
import pathlib
import subprocess
import sys
import tempfile
import time

from benchmark_tools import BUILD_DIRECTORY, ensure_clip

BINARY = str(BUILD_DIRECTORY / "zephyr")


def measure_sharing(algorithm: str, arguments: argparse.Namespace, directory: str) -> str:
    report = pathlib.Path(directory) / "iperf.json"
    duration_s = arguments.duration_s
    script = (
        f"iperf3 -c 127.0.0.1 -R -C {algorithm} -t {duration_s} -O 3 -J >{report} &"
        f" {BINARY} watch show --duration-s {duration_s + 3}; wait"
    )
    settings = [f"--set={setting}" for setting in ["rate_mbps=6", *arguments.set]]
    log = subprocess.run(
        [BINARY, "shape", "--profile=4g", *settings, "--", "sh", "-c", script],
        stderr=subprocess.PIPE,
        text=True,
        check=True,
    ).stderr
    mbps = json.loads(report.read_text())["end"]["sum_received"]["bits_per_second"] / 1e6
    received = next(line for line in log.splitlines() if "received" in line).partition("received")
    return f"{algorithm}: {mbps:.2f} Mbit/s; the viewer received{received[2]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], help="a profile's KEY=VALUE")
    parser.add_argument("--duration-s", type=int, default=30)
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.is_isolated:
        command = ["unshare", "--net", sys.executable, *sys.argv, "--is-isolated"]
        sys.exit(subprocess.call(command))
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        relay = [BINARY, "relay", "--data-dir", directory]
        relay += ["--set=auth.anonymous_publish=true", "--set=record.enabled=false"]
        source = ["ffmpeg", "-nostdin", "-re", "-stream_loop", "-1", "-i", str(ensure_clip())]
        source += ["-c", "copy", "-f", "flv", "rtmp://127.0.0.1/live/show"]
        for command in (relay, ["iperf3", "-s"], source):
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT)
            stack.callback(process.kill)
            time.sleep(2.5)  # A relay's registrar is silent for 2 s after it starts.
        for algorithm in ("cubic", "bbr"):
            print(measure_sharing(algorithm, arguments, directory), flush=True)


if __name__ == "__main__":
    main()
