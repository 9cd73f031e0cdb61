"""Records ffmpeg's output on a real cluster and replays it after faults."""

import pathlib
import subprocess

import pytest
from http_tools import count_durable_segments, fetch_status, fetch_url, read_metrics
from media_tools import encode_file

STREAM = "europe.show"
SEGMENT_COUNT = 3
# After the log file's first block and a record header.
FIRST_SEGMENT_OFFSET = 4096 + 256
FFMPEG = ["ffmpeg", "-nostdin", "-loglevel", "warning"]


@pytest.fixture(scope="module")
def source_file(tmp_path_factory):
    """Six seconds of H.264 with B-frames and AAC, with a keyframe every two seconds."""
    path = tmp_path_factory.mktemp("replay") / "source.flv"
    return encode_file(
        path,
        "-f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i sine -t 6"
        " -c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -c:a aac",
    )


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


def list_holders(cluster):
    nodes = cluster.list_nodes()
    holders = [n["site"] for n in nodes if read_metrics(n["admin_url"])["storage_stored_segments"]]
    assert len(holders) == 2
    return holders


def is_healthy(node):
    try:
        return fetch_status(node["admin_url"] + "/healthz") == 200
    except OSError:
        return False


def publish_file(cluster, site, path):
    url = cluster.create_publish_url(site, STREAM)
    subprocess.run(
        FFMPEG + ["-readrate", "3", "-i", path, "-c", "copy", "-f", "flv", url],
        check=True,
        timeout=60,
    )


@pytest.fixture
def recorded_cluster(start_cluster, source_file, wait_until):
    cluster = start_cluster("small")
    publish_file(cluster, "sin", source_file)
    wait_until(lambda: count_durable_segments(cluster.get_node("cgk"), STREAM) == SEGMENT_COUNT)
    return cluster


def test_hls_is_identical_after_each_holder_loses_its_disk(
    recorded_cluster, source_file, wait_until
):
    cluster = recorded_cluster
    expected_frames = decode_frames(source_file)
    for site in list_holders(cluster):
        cluster.apply_fault(type="kill_site", site=site)
        assert decode_frames(cluster.get_replay_url("cgk", STREAM)) == expected_frames
        cluster.apply_fault(type="restart_site", site=site, disk="empty")
        wait_until(lambda: is_healthy(cluster.get_node(site)), description=f"{site} is healthy")
        wait_until(lambda: count_durable_segments(cluster.get_node("cgk"), STREAM) == SEGMENT_COUNT)
    assert decode_frames(cluster.get_replay_url("sin", STREAM)) == expected_frames


def test_corrupt_copy_is_never_served_and_is_repaired(recorded_cluster, source_file, wait_until):
    cluster = recorded_cluster
    expected_frames = decode_frames(source_file)
    damaged_site, intact_site = list_holders(cluster)
    node = cluster.get_node(damaged_site)
    with next(pathlib.Path(node["directory"]).glob("data/segments/*.log")).open("r+b") as log:
        log.seek(FIRST_SEGMENT_OFFSET + 1000)
        log.write(b"corrupt!")
    assert decode_frames(cluster.get_replay_url(damaged_site, STREAM)) == expected_frames
    assert read_metrics(node["admin_url"])["storage_corrupt_segments_total"] == 1
    wait_until(lambda: count_durable_segments(node, STREAM) == SEGMENT_COUNT)
    cluster.apply_fault(type="kill_site", site=intact_site)
    assert decode_frames(cluster.get_replay_url(damaged_site, STREAM)) == expected_frames


def test_hls_joins_two_broadcasts_and_reports_bad_requests(
    recorded_cluster, source_file, wait_until
):
    cluster = recorded_cluster
    publish_file(cluster, "lon", source_file)
    node = cluster.get_node("fra")
    wait_until(lambda: count_durable_segments(node, STREAM) == 2 * SEGMENT_COUNT)
    assert fetch_url(cluster.get_replay_url("fra", STREAM))[1].count(b"#EXT-X-DISCONTINUITY") == 1
    # ffmpeg shifts both tracks by one offset at a discontinuity, so audio frames can overlap.
    video_frames = decode_frames(cluster.get_replay_url("fra", STREAM), "-an")["0"]
    assert video_frames == 2 * decode_frames(source_file)["0"]
    base_url = node["http_url"] + "/replay/"
    assert fetch_status(base_url + "unknown/index.m3u8") == 404
    assert fetch_status(base_url + STREAM + "/9-0000000000000000-0.ts") == 404
    assert fetch_status(base_url + STREAM + "/nonsense.ts") == 400
