#!/usr/bin/python3
"""HLS has no silence for AAC with a program config element; ffmpeg 5 then plays no audio at all.

A broadcast without audio precedes one with 5.1(side) AAC. --control uses 5.1.
"""

import os
import subprocess
import time

from storage_harness import (
    Cluster,
    run_command,
    run_reproduction,
)

FFMPEG8 = os.environ.get("ZEPHYR_RECENT_FFMPEG", "ffmpeg")


def measure_audio(source):
    """Return (decoded audio duration in seconds, first error line) for the system's ffmpeg."""
    result = subprocess.run(["ffmpeg", "-v", "error", "-i", source, "-vn", "-ar", "8000",
                             "-ac", "1", "-f", "s16le", "-"], capture_output=True, timeout=60)
    return len(result.stdout) / 16000, (result.stderr.decode().splitlines() or [""])[0]


def run_test(directory, arguments):
    cluster = Cluster(directory, {"a": "east"}).start_relays()
    relay = cluster["a"]
    layout = "5.1" if arguments.control else "5.1(side)"
    audio_options = ["-af", f"aformat=channel_layouts={layout}", "-c:a", "aac"]
    for options in [["-an"], audio_options]:
        run_command(FFMPEG8, "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc2=s=160x96:r=15",
                    "-re", "-f", "lavfi", "-i", "sine=r=48000", "-t", 6, "-c:v", "libx264",
                    "-g", 30,
                    *options, "-f", "flv", f"rtmp://127.0.0.1:{relay.rtmp_port}/live/show"
                    f"?token={cluster.create_token('publish', 'show')}")
    time.sleep(2)
    assert cluster.run_client("replay", "a", "show", "-o", directory / "replay.flv").returncode == 0
    flv_duration_s, _ = measure_audio(directory / "replay.flv")
    duration_s, error = measure_audio(f"http://127.0.0.1:{relay.http_port}/replay/show/index.m3u8"
                                      f"?token={cluster.create_token('replay', 'show')}")
    expected_s = 12
    return duration_s < expected_s - 0.5, (f"HLS audio: {duration_s:.1f} s of {expected_s} s "
                                           f"{error}; FLV replay: {flv_duration_s:.1f} s")


run_reproduction(run_test)
