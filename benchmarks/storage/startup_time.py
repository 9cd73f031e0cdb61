#!/usr/bin/python3
"""Time lone relays from their start until /healthz answers 200, with uncached data files."""

import argparse
import os
import pathlib
import socket
import subprocess
import time
import urllib.request

PROTOCOLS = ["rtmp", "http", "native", "srt", "webrtc", "backbone"]


def evict_cached_files(directory: pathlib.Path) -> None:
    for path in filter(pathlib.Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def is_healthy(port: int) -> bool:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/healthz"):
            return True
    except OSError:
        return False


def measure_startup(binary: str, directory: pathlib.Path) -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = [binary, "relay", f"--data-dir={directory}", f"--set=admin.listen=127.0.0.1:{port}"]
    command += [f"--set={protocol}.listen=127.0.0.1:0" for protocol in PROTOCOLS]
    evict_cached_files(directory)
    start_time = time.monotonic()
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as relay:
        while not is_healthy(port):
            if relay.poll() is not None:
                raise SystemExit(f"{' '.join(command)} exited with {relay.returncode}")
            time.sleep(0.02)
        duration_s = time.monotonic() - start_time
        status = pathlib.Path(f"/proc/{relay.pid}/status").read_text()
        relay.terminate()
    peak_mb = int(status.split("VmHWM:")[1].split()[0]) / 1000
    return f"{binary}: healthy after {duration_s:.2f} s, peak memory {peak_mb:.0f} MB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=pathlib.Path, help="see fill_segment_log")
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for _ in range(arguments.repeats):
        for binary in arguments.binaries:
            print(measure_startup(binary, arguments.data_directory), flush=True)


if __name__ == "__main__":
    main()
