"""Publishers and viewers for the tests in network namespaces."""

import pathlib
import subprocess
import sys

from media_tools import FFMPEG, build_decode_command, parse_checksums

STREAM = "region.show"
ADMIN_URL = "http://127.0.0.1:7402"
FRAME_COUNT = 50


def publish_clip(host, clip, *output):
    """Publish `clip` in a loop: to the relay on `host`, unless ffmpeg's `output` is given."""
    output = output or ("-f", "flv", f"rtmp://127.0.0.1/live/{STREAM}")
    return host.start_process(
        FFMPEG + ["-re", "-stream_loop", "-1", "-i", clip, "-c", "copy", *output]
    )


def assert_flv_plays(host, stream=STREAM):
    """Decode video without an error from the relay on `host`."""
    command = build_decode_command(
        f"http://127.0.0.1:8080/live/{stream}.flv", "-frames:v", str(FRAME_COUNT)
    )
    command[1:1] = ["-analyzeduration", "1", "-probesize", "32"]
    assert len(parse_checksums(host.run_command(command, timeout=30))) == FRAME_COUNT


def play_whep(host, address):
    """Return the SDP answer once `FRAME_COUNT` frames have been decoded."""
    client = pathlib.Path(__file__).with_name("whep_client.py")
    url = f"http://{address}:8080/live/{STREAM}/whep"
    return host.run_command([sys.executable, client, url, str(FRAME_COUNT)])


def watch_until_first_picture(host, binary, *options):
    """Run `zephyr watch`, which must get its first picture without logging any error before."""
    arguments = [binary, "watch", STREAM, "--duration-s=30", *options]
    log = host.start_process(arguments, stderr=subprocess.PIPE, text=True).stderr
    line = next(line for line in log if f"waiting for {STREAM}" not in line)
    assert "first picture" in line, line
