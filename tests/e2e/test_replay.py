"""Records ffmpeg's output on a real cluster and replays it after faults."""

import json
import pathlib
import subprocess
import urllib.error
import urllib.request

import pytest
from relay_metrics import read_metrics

STREAM = "europe.show"
SEGMENT_COUNT = 3
# After the log file's first block and a record header.
FIRST_SEGMENT_OFFSET = 4096 + 256
FFMPEG = ["ffmpeg", "-nostdin", "-loglevel", "warning"]


@pytest.fixture(scope="module")
def source_file(tmp_path_factory):
    """Six seconds of H.264 with B-frames and AAC, with a keyframe every two seconds."""
    path = tmp_path_factory.mktemp("replay") / "source.flv"
    subprocess.run(
        FFMPEG
        + "-f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i sine -t 6".split()
        + "-c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -c:a aac".split()
        + [path],
        check=True,
    )
    return path


def decode_frames(source, *options):
    """Return the checksums of the decoded frames of each track; any ffmpeg warning fails."""
    result = subprocess.run(
        FFMPEG + ["-i", source, *options, "-fps_mode", "passthrough", "-f", "framemd5", "-"],
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert (result.returncode, result.stderr) == (0, "")
    rows = [line.split(",") for line in result.stdout.splitlines() if not line.startswith("#")]
    return {track: [row[5] for row in rows if row[0] == track] for track in ("0", "1")}


def fetch_url(url):
    """Return the status and the body."""
    try:
        with urllib.request.urlopen(url, timeout=30) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def count_durable_segments(node):
    status, body = fetch_url(f"{node['admin_url']}/v1/streams/{STREAM}/segments")
    return len(json.loads(body)["segments"]) if status == 200 else 0


def list_holders(cluster):
    nodes = cluster.list_nodes()
    holders = [n["site"] for n in nodes if read_metrics(n["admin_url"])["storage_stored_segments"]]
    assert len(holders) == 2
    return holders


def get_playlist_url(cluster, site):
    return f"{cluster.get_node(site)['http_url']}/replay/{STREAM}/index.m3u8"


def publish_file(cluster, site, path):
    url = f"{cluster.get_node(site)['rtmp_url']}/live/{STREAM}?token={cluster.create_token(STREAM)}"
    subprocess.run(
        FFMPEG + ["-readrate", "3", "-i", path, "-c", "copy", "-f", "flv", url],
        check=True,
        timeout=60,
    )


@pytest.fixture
def recorded_cluster(start_cluster, source_file, wait_until):
    cluster = start_cluster("small")
    publish_file(cluster, "sin", source_file)
    wait_until(lambda: count_durable_segments(cluster.get_node("cgk")) == SEGMENT_COUNT)
    return cluster


def test_hls_is_identical_after_each_holder_loses_its_disk(
    recorded_cluster, source_file, wait_until
):
    cluster = recorded_cluster
    expected_frames = decode_frames(source_file)
    for site in list_holders(cluster):
        cluster.apply_fault(type="kill_site", site=site)
        assert decode_frames(get_playlist_url(cluster, "cgk")) == expected_frames
        cluster.apply_fault(type="restart_site", site=site, disk="empty")
        wait_until(lambda: count_durable_segments(cluster.get_node("cgk")) == SEGMENT_COUNT)
    assert decode_frames(get_playlist_url(cluster, "sin")) == expected_frames


def test_corrupt_copy_is_never_served_and_is_repaired(recorded_cluster, source_file, wait_until):
    cluster = recorded_cluster
    expected_frames = decode_frames(source_file)
    damaged_site, intact_site = list_holders(cluster)
    node = cluster.get_node(damaged_site)
    with next(pathlib.Path(node["directory"]).glob("data/segments/*.log")).open("r+b") as log:
        log.seek(FIRST_SEGMENT_OFFSET + 1000)
        log.write(b"corrupt!")
    assert decode_frames(get_playlist_url(cluster, damaged_site)) == expected_frames
    assert read_metrics(node["admin_url"])["storage_corrupt_segments_total"] == 1
    wait_until(lambda: count_durable_segments(node) == SEGMENT_COUNT)
    cluster.apply_fault(type="kill_site", site=intact_site)
    assert decode_frames(get_playlist_url(cluster, damaged_site)) == expected_frames


def test_hls_joins_two_broadcasts_and_reports_bad_requests(
    recorded_cluster, source_file, wait_until
):
    cluster = recorded_cluster
    publish_file(cluster, "lon", source_file)
    wait_until(lambda: count_durable_segments(cluster.get_node("fra")) == 2 * SEGMENT_COUNT)
    assert fetch_url(get_playlist_url(cluster, "fra"))[1].count(b"#EXT-X-DISCONTINUITY") == 1
    # ffmpeg shifts both tracks by one offset at a discontinuity, so audio frames can overlap.
    video_frames = decode_frames(get_playlist_url(cluster, "fra"), "-an")["0"]
    assert video_frames == 2 * decode_frames(source_file)["0"]
    base_url = cluster.get_node("fra")["http_url"] + "/replay/"
    assert fetch_url(base_url + "unknown/index.m3u8")[0] == 404
    assert fetch_url(base_url + STREAM + "/9-0000000000000000-0.ts")[0] == 404
    assert fetch_url(base_url + STREAM + "/nonsense.ts")[0] == 400
