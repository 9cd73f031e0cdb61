"""A reloaded playlist keeps its entries and numbers after late segments, outages and trims."""

import os
import pathlib
import re
import subprocess
import sys
import urllib.parse
import urllib.request

import pytest
from http_tools import fetch_status
from replay_tools import fetch_playlist
from scripted_broadcast import ScriptedPublisher, encode_packets, remove_packets, shift_packets

DIRECTORY = pathlib.Path(__file__).resolve().parent
STREAM = "europe.show"


@pytest.mark.parametrize("case", ["other_edge", "restarted_edge"])
def test_late_segment_changes_no_entry(zephyr_binary, case):
    command = [sys.executable, DIRECTORY / "late_segment_playlist_case.py"]
    if case == "restarted_edge":
        command.append("--restart")
    harness_directory = DIRECTORY.parent / "known_issues/storage"
    environment = {**os.environ, "ZEPHYR": str(zephyr_binary), "PYTHONPATH": str(harness_directory)}
    subprocess.run(command, env=environment, check=True)


@pytest.mark.parametrize("case", ["lost_store", "paused", "restarted_relay"])
def test_outage_in_one_region_changes_no_entry(zephyr_binary, case):
    command = ["unshare", "--map-root-user", sys.executable, DIRECTORY / f"{case}_playlist_case.py"]
    environment = {
        **os.environ,
        "ZEPHYR_BINARY": str(zephyr_binary),
        "PYTHONPATH": str(DIRECTORY.parent / "known_issues/clients"),
        # DIRECTORY has another module named media_tools.
        "PYTHONSAFEPATH": "1",
    }
    subprocess.run(command, env=environment, check=True)


def parse_entries(playlist):
    """Return each entry's duration and URL by its media sequence number."""
    first_number = re.search(r"MEDIA-SEQUENCE:(\d+)", playlist)
    entries = re.findall(r"#EXTINF:(.*)\n(.*)", playlist)
    return dict(enumerate(entries, int(first_number[1]))) if entries else {}


def test_retention_changes_no_remaining_entry(start_cluster, wait_until, tmp_path):
    cluster = start_cluster("small", "--set", "record.retention_s=10")
    # Entries join two stored segments, a jump moves the timeline, and the audio ends early.
    packets = encode_packets(tmp_path / "source.mp4", 100, options="-g 250")
    packets = shift_packets(remove_packets(packets, "audio", 5, 101), 3600, start_s=15)
    url = cluster.get_replay_url("cgk", STREAM)
    served_entries = {}

    def reload_playlists():
        """Return the last edge's entries."""
        for site in ("cgk", "lon"):
            entries = parse_entries(fetch_playlist(cluster.get_replay_url(site, STREAM) + query))
            for number, entry in entries.items():
                assert served_entries.setdefault(number, entry) == entry, site
        return entries

    with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
        publisher.send_packets([p for p in packets if p.decode_time_s < 3645])
        wait_until(lambda: len(parse_entries(fetch_playlist(url))) == 3)
        with urllib.request.urlopen(url, timeout=30) as response:
            query = "?" + urllib.parse.urlsplit(response.url).query
        assert list(reload_playlists()) == [0, 1, 2]
        wait_until(lambda: not reload_playlists(), timeout_s=60, description="the trim")
        publisher.send_packets([p for p in packets if p.decode_time_s >= 3645])
        entries = wait_until(lambda: 7 in (entries := reload_playlists()) and entries)
        # The numbers and the times continue as if nothing had been deleted.
        assert int(re.search(r"start=(\d+)", entries[7][1])[1]) == pytest.approx(70e6, abs=1e6)
        assert fetch_status(urllib.parse.urljoin(url, entries[7][1])) == 200
