#!/usr/bin/python3
"""ffmpeg before version 8 cannot seek beyond 26.5 h, where MPEG-TS timestamps wrap.

A broadcast of 28 h is uploaded as 6 s segments, and the system's ffmpeg 5 seeks to 27.9 h.
--control seeks to 26 h.
"""

import re

import time

from storage_harness import (
    Cluster,
    NativeConnection,
    encode_segment,
    encode_signed_varint,
    run_command,
    run_reproduction,
    wait_until,
)

SEGMENT_COUNT = 28 * 600


def run_test(directory, arguments):
    cluster = Cluster(directory).start_relays()
    connection = NativeConnection(cluster["a"].native_port)
    session = connection.claim_stream("show", cluster.create_token("publish", "show"))
    clip = directory / "frame.flv"
    run_command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "color=s=16x16:r=1", "-frames:v", 1,
                "-c:v", "libx264", "-preset", "ultrafast",
                "-bsf:v", "filter_units=remove_types=6", clip)
    data, offset, bodies = clip.read_bytes(), 13, []
    while offset < len(data):
        size = int.from_bytes(data[offset + 1:offset + 4], "big")
        bodies += [data[offset + 16:offset + 11 + size]] if data[offset] == 9 else []
        offset += size + 15
    record, picture = bodies[:2]
    for index in range(SEGMENT_COUNT):
        frames = [b"\6" + encode_signed_varint((index * 6 + second) * 1_000_000) + b"\0"
                  + bytes([2, len(record)]) + record + b"\0\0" + picture for second in range(6)]
        connection.upload_segment(
            index, encode_segment("show", (*session, index), frames, 6_000_000))
        wait_until(lambda: index - len(connection.acknowledged_keys) < 2048, 60, "acknowledgements")
    wait_until(lambda: len(connection.acknowledged_keys) == SEGMENT_COUNT, 60, "acknowledgements")
    connection.end_broadcast()
    time.sleep(2)
    position_s = 26 * 3600 if arguments.control else 100440
    result = run_command(arguments.ffmpeg, "-ss", position_s, "-i",
                         f"http://127.0.0.1:{cluster['a'].http_port}/replay/show/index.m3u8"
                         f"?token={cluster.create_token('replay', 'show')}", "-frames:v", 10,
                         "-f", "framecrc", "-", check=False)
    frame_count = len(re.findall("^0,", result.stdout, re.MULTILINE))
    return frame_count != 10, (f"a seek to {position_s} s gave {frame_count} of 10 frames, after "
                               f"{result.stderr.count('Opening')} segment requests")


run_reproduction(run_test, lambda parser: parser.add_argument("--ffmpeg", default="ffmpeg"))
