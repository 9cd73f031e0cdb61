"""ffmpeg publishers and viewers for the deployments of harness.py."""

import ctypes
import os
import shlex
import subprocess
import threading

from connector_harness import FlvViewer, list_frames  # noqa: F401
from harness import start_process

RECENT_FFMPEG = os.environ.get("ZEPHYR_RECENT_FFMPEG", "ffmpeg")


def create_source(path, duration_s, audio="aac", keyframe_interval=30, video_options=""):
    """Write H.264 at 30 frames per second, with `audio` as the audio encoder."""
    subprocess.run(
        shlex.split(
            "ffmpeg -v error -f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i sine=r=48000"
            f" -t {duration_s} -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p"
            f" -g {keyframe_interval} {video_options} -c:a {audio} -ac 2 {path}"
        ),
        check=True,
        timeout=120,
    )
    return path


def start_publisher(
    deployment,
    protocol,
    host,
    stream,
    source,
    token=None,
    port=None,
    query="linger=1",
    prefix=(),
    input_options="-re",
):
    token = token or deployment.create_token(stream)
    output = {
        "rtmp": f"-f flv rtmp://{host}:{port or 1935}/live/{stream}?token={token}",
        "rtmps": f"-f flv rtmps://{host}:{port or 1936}/live/{stream}?token={token}",
        "srt": (
            f"-pes_payload_size 0 -f mpegts -srt_streamid live/{stream}?token={token}"
            f" srt://{host}:{port or 1935}?{query}"
        ),
        "whip": (
            f"-bsf:v filter_units=remove_types=6 -f whip -authorization {token}"
            f" http://{host}:{port or 8080}/live/{stream}/whip"
        ),
    }[protocol]
    program = RECENT_FFMPEG if protocol == "whip" else "ffmpeg"
    with open(deployment.directory / f"{protocol}-{stream}.log", "a") as log:
        return start_process(
            [
                *prefix,
                *shlex.split(
                    f"{program} -v warning -nostdin {input_options} -i {source} -c copy {output}"
                ),
            ],
            stderr=log,
        )


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def enter_namespace(link):
    """Move this thread, and the processes that it starts, behind the `AccessLink`."""
    with open(f"/proc/{link.prefix[2]}/ns/net") as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), 0) != 0:
            raise OSError("setns failed")
