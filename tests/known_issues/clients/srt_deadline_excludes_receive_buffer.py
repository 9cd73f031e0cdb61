#!/usr/bin/python3
"""SRT frames that a pause of 0.3 s delays are played over 500 ms after they reached the edge.

--control leaves out the pause of the viewer's edge.
"""

import select
import signal
import socket
import time

from harness import IS_CONTROL, Deployment, run_test, wait_until
from media_tools import FlvViewer, create_source, list_frames, start_publisher, start_thread

PROXY_PORT = 9000
TS_PACKET_BYTES = 188
SRT_HEADER_BYTES = 16


def forward_datagrams(proxy, send_times):
    """Append to `send_times` when the first packet of each video frame passes."""
    upstream = socket.socket(type=socket.SOCK_DGRAM)
    upstream.connect(("10.0.0.1", 1935))
    caller = None
    while sources := select.select([proxy, upstream], [], [], 30)[0]:
        if upstream in sources:
            proxy.sendto(upstream.recv(2000), caller)
        if proxy in sources:
            data, caller = proxy.recvfrom(2000)
            is_first_transmission = data[0] < 0x80 and not data[4] & 4
            if is_first_transmission:
                for offset in range(SRT_HEADER_BYTES, len(data), TS_PACKET_BYTES):
                    if data[offset + 1:offset + 3] == b"\x41\0":
                        send_times.append(time.monotonic())
            upstream.send(data)


def measure_frame_age(directory):
    deployment = Deployment(directory)
    source = create_source(directory / "source.ts", 10)
    proxy = socket.socket(type=socket.SOCK_DGRAM)
    proxy.bind(("127.0.0.1", PROXY_PORT))
    send_times = []
    start_thread(forward_datagrams, proxy, send_times)
    viewer = FlvViewer("show", http_url=deployment.http_urls[2])
    start_publisher(deployment, "srt", "127.0.0.1", "show", source, port=PROXY_PORT)
    wait_until(lambda: len(list_frames(viewer.tags, 9)) > 90, "the viewer has 90 frames")
    if not IS_CONTROL:
        deployment.relays[2].send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    deployment.relays[2].send_signal(signal.SIGCONT)
    time.sleep(2)
    frames = list_frames(viewer.tags, 9)
    # The viewer has waited for the stream's first frame, and there are 30 frames per second.
    ages_s = [
        frame.arrival_time - send_times[round((frame.timestamp_ms - frames[0].timestamp_ms) * 0.03)]
        for frame in frames[60:]
    ]
    if min(ages_s) > 0.55:
        raise RuntimeError(f"the viewer missed the first keyframe: min(ages_s)={min(ages_s):.2f}")
    age_s = max(ages_s)
    return age_s > 0.6, f"a frame was delivered {age_s:.2f} s after it reached the edge"


run_test(measure_frame_age)
