#!/usr/bin/python3
"""Counts the late frames and the closed connections of HTTP-FLV viewers on emulated downlinks.

Run it as root from the repository's root; ZEPHYR_BINARY selects the relay. A viewer that has a late
frame is one that a reset at the first expired byte would close. See journal/deadline-limits.md.
"""

import importlib
import pathlib
import sys
import time
from typing import Any

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "tests/known_issues/clients"))
# The test modules have no type annotations.
harness = importlib.import_module("harness")
media = importlib.import_module("media_tools")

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


def run_viewer(link: Any, name: str, url: str, viewers: dict[str, list[Any]]) -> None:
    media.enter_namespace(link)
    viewers[name].append(media.FlvViewer("show", http_url=url))
    _, loss, _, outage_s = PROFILES[name]
    while outage_s:
        time.sleep(OUTAGE_INTERVAL_S)
        link.set_parameters(down_loss=1, up_loss=1)
        time.sleep(outage_s)
        link.set_parameters(down_loss=loss, up_loss=loss)


def measure_profiles(directory: pathlib.Path) -> tuple[bool, str]:
    deployment = harness.Deployment(directory, regions=("asia",))
    clip = harness.create_clip(directory / "clip.flv", DURATION_S + 10, 1, 1000)
    links: list[tuple[Any, str]] = []
    for name, (round_trip_ms, loss, mbps, _) in PROFILES.items():
        conditions = dict(round_trip_ms=round_trip_ms, up_loss=loss, down_loss=loss, down_mbps=mbps)
        for _ in range(VIEWERS_PER_PROFILE):
            links.append((harness.AccessLink(len(links) + 1, **conditions), name))
    media.start_publisher(deployment, "rtmp", "10.0.0.1", "show", clip)
    reference = media.FlvViewer("show", http_url=deployment.http_urls[0])
    viewers: dict[str, list[Any]] = {name: [] for name in PROFILES}
    for link, name in links:
        media.start_thread(run_viewer, link, name, deployment.http_urls[0], viewers)
    time.sleep(DURATION_S)

    reference_frames = media.list_frames(reference.tags, 9)
    ingest_times = {tag.timestamp_ms: tag.arrival_time for tag in reference_frames}
    for name, group in viewers.items():
        ages_s = [
            [
                tag.arrival_time - ingest_times[tag.timestamp_ms]
                for tag in media.list_frames(viewer.tags, 9)
                if tag.timestamp_ms in ingest_times
            ]
            for viewer in group
        ]
        all_ages_s = [age for ages in ages_s for age in ages]
        print(
            f"{name}: {sum(not viewer.is_alive() for viewer in group)} closed,"
            f" {sum(max(ages, default=0) > 0.5 for ages in ages_s)} with a late frame,"
            f" {sum(age > 0.5 for age in all_ages_s)} of {len(all_ages_s)} pictures late,"
            f" oldest {max(all_ages_s, default=0):.2f} s"
        )
    return False, f"{VIEWERS_PER_PROFILE} viewers per profile"


harness.run_test(measure_profiles)
