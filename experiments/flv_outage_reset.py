#!/usr/bin/python3
"""Counts the late frames and the closed connections of HTTP-FLV viewers on emulated downlinks.

Run it as root from the repository's root; ZEPHYR_BINARY selects the relay. A viewer that has a late
frame is one that a reset at the first expired byte would close. See journal/deadline-limits.md.
"""

import pathlib
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "tests/known_issues/clients"))
from harness import AccessLink, Deployment, create_clip, run_test  # noqa: E402
from media_tools import (  # noqa: E402
    FlvViewer, enter_namespace, list_frames, start_publisher, start_thread,
)

DURATION_S = 60
VIEWERS_PER_PROFILE = 3
OUTAGE_INTERVAL_S = 15
# Round trip in ms, loss in each direction, Mbit/s, and the duration of each outage in seconds.
PROFILES = {
    "4g": (60, 0.01, 12, 0),
    "weak-4g": (100, 0.03, 6, 0),
    "loss-10": (60, 0.1, 12, 0),
    "slow": (100, 0.01, 0.6, 0),
    "distant": (250, 0.01, 12, 0),
    "outage-0.3s": (60, 0.01, 12, 0.3),
    "outage-0.7s": (60, 0.01, 12, 0.7),
    "outage-3s": (60, 0.01, 12, 3),
}


def run_viewer(link: AccessLink, name: str, url: str, viewers: dict[str, list[FlvViewer]]) -> None:
    enter_namespace(link)
    viewers[name].append(FlvViewer("show", http_url=url))
    _, loss, _, outage_s = PROFILES[name]
    while outage_s:
        time.sleep(OUTAGE_INTERVAL_S)
        link.set_parameters(down_loss=1, up_loss=1)
        time.sleep(outage_s)
        link.set_parameters(down_loss=loss, up_loss=loss)


def measure_profiles(directory: pathlib.Path) -> tuple[bool, str]:
    deployment = Deployment(directory, regions=("asia",))
    clip = create_clip(directory / "clip.flv", DURATION_S + 10, 1, 1000)
    links = []
    for name, (round_trip_ms, loss, mbps, _) in PROFILES.items():
        conditions = dict(round_trip_ms=round_trip_ms, up_loss=loss, down_loss=loss, down_mbps=mbps)
        for _ in range(VIEWERS_PER_PROFILE):
            links.append((AccessLink(len(links) + 1, **conditions), name))
    start_publisher(deployment, "rtmp", "10.0.0.1", "show", clip)
    reference = FlvViewer("show", http_url=deployment.http_urls[0])
    viewers: dict[str, list[FlvViewer]] = {name: [] for name in PROFILES}
    for link, name in links:
        start_thread(run_viewer, link, name, deployment.http_urls[0], viewers)
    time.sleep(DURATION_S)

    ingest_times = {tag.timestamp_ms: tag.arrival_time for tag in list_frames(reference.tags, 9)}
    for name, group in viewers.items():
        ages_s = [
            [
                tag.arrival_time - ingest_times[tag.timestamp_ms]
                for tag in list_frames(viewer.tags, 9)
                if tag.timestamp_ms in ingest_times
            ]
            for viewer in group
        ]
        all_ages_s = sum(ages_s, [])
        print(
            f"{name}: {sum(not viewer.is_alive() for viewer in group)} closed,"
            f" {sum(max(ages, default=0) > 0.5 for ages in ages_s)} with a late frame,"
            f" {sum(age > 0.5 for age in all_ages_s)} of {len(all_ages_s)} pictures late,"
            f" oldest {max(all_ages_s, default=0):.2f} s"
        )
    return False, f"{VIEWERS_PER_PROFILE} viewers per profile"


run_test(measure_profiles)
