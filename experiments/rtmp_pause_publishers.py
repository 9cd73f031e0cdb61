#!/usr/bin/python3
"""Shows whether ffmpeg publishers outlast a pause of their edge, and when their viewers resume.

Run it as root from the repository's root; ZEPHYR_BINARY selects the relay, and the arguments are
ffmpeg programs. See "Before the edge" in journal/deadline-limits.md.
"""

import importlib
import pathlib
import signal
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "tests/known_issues/clients"))
# The test modules have no type annotations.
harness = importlib.import_module("harness")
media = importlib.import_module("media_tools")

PAUSE_S = 4


def pause_edge(directory: pathlib.Path) -> tuple[bool, str]:
    # The pause then blocks the publishers within a second.
    harness.run_shell("sysctl -qw net.ipv4.tcp_rmem='4096 65536 131072'")
    harness.run_shell("sysctl -qw net.ipv4.tcp_wmem='4096 16384 131072'")
    deployment = harness.Deployment(directory, regions=("asia",))
    clip = harness.create_clip(directory / "clip.flv", 30, 1, 4000)
    clients = {}
    for index, program in enumerate(sys.argv[1:]):
        stream = f"show{index}"
        url = f"rtmp://10.0.0.1/live/{stream}?token={deployment.create_token(stream)}"
        arguments = f"{program} -v quiet -nostdin -re -i {clip} -c copy -f flv {url}".split()
        viewer = media.FlvViewer(stream, http_url=deployment.http_urls[0])
        clients[program] = harness.start_process(arguments), viewer
    time.sleep(3)
    deployment.relays[0].send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    deployment.relays[0].send_signal(signal.SIGCONT)
    resume_time = time.monotonic()
    time.sleep(14)
    for program, (publisher, viewer) in clients.items():
        delays_s = [tag.arrival_time - resume_time for tag in media.list_frames(viewer.tags, 9)]
        delay_s = next((round(delay, 1) for delay in delays_s if delay > 0), None)
        print(f"{program}: exit code {publisher.poll()}, first picture after {delay_s} s")
    return False, f"a pause of {PAUSE_S} s"


harness.run_test(pause_edge)
