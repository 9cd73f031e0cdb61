"""Checks replays with ffmpeg, and with hls.js in Chromium."""

import pathlib
import re
import subprocess
import urllib.parse

from http_tools import fetch_url
from media_tools import FFMPEG
from scenario_tools import SOURCE_DIRECTORY
from scripted_broadcast import probe_media

HLS_SCRIPT = SOURCE_DIRECTORY / "web/node_modules/hls.js/dist/hls.min.js"
PLAYER_SCRIPT = pathlib.Path(__file__).with_name("hls_player.js")
TOLERANCE_S = 0.5


def fetch_playlist(url):
    """Return an empty string unless the status is 200."""
    status, body = fetch_url(url)
    return body.decode() if status == 200 else ""


def list_segment_urls(url, playlist):
    lines = [line for line in playlist.splitlines() if not line.startswith("#")]
    return [urllib.parse.urljoin(url, line) for line in lines]


def download_playlist(url, directory):
    """Return a local copy of the playlist that hls.js gets, which can differ from ffmpeg's."""
    names = []

    def download_file(match):
        names.append(f"{len(names)}.{match['extension']}")
        (directory / names[-1]).write_bytes(fetch_url(urllib.parse.urljoin(url, match[0]))[1])
        return names[-1]

    path = directory / "index.m3u8"
    pattern = r'[\w-]+\.(?P<extension>m4s|mp4|ts)[^"\n]*'
    path.write_text(re.sub(pattern, download_file, fetch_playlist(url)))
    return path


def count_stored_segments(playlist):
    """A segment's URL has a start time for each stored segment that it joins."""
    return sum(len(times.split(",")) for times in re.findall(r"\?start=([\d,]+)", playlist))


def sum_durations(playlist):
    return sum(map(float, re.findall(r"#EXTINF:([\d.]+)", playlist)))


def wait_for_end(wait_until, url, duration_s):
    """Return the playlist once it has ended with the duration duration_s."""

    def fetch_whole_playlist():
        playlist = fetch_playlist(url)
        is_whole = abs(sum_durations(playlist) - duration_s) < TOLERANCE_S
        return playlist if is_whole and "#EXT-X-ENDLIST" in playlist else None

    return wait_until(fetch_whole_playlist, description=f"a final playlist of {duration_s} s")


def copy_to_mp4(source, path):
    """Return the sorted presentation times of each track of the copy, from its first frame."""
    subprocess.run(FFMPEG + ["-i", source, "-c", "copy", "-y", path], check=True, timeout=120)
    rows = probe_media(path, "-show_entries", "packet=codec_type,pts_time")["packets"]
    times = {}
    for row in rows:
        times.setdefault(row["codec_type"], []).append(float(row["pts_time"]))
    return {track: sorted(values) for track, values in times.items()}


def play_with_hls_js(browser, url, seek_time_s=None):
    """Return the report of hls_player.js."""
    browser.get(urllib.parse.urljoin(url, "/no-page"))
    browser.set_script_timeout(90)
    browser.execute_script(HLS_SCRIPT.read_text())
    return browser.execute_async_script(PLAYER_SCRIPT.read_text(), url, seek_time_s)
