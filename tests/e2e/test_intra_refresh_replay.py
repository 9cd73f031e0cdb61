"""The HLS replay of video with intra refresh and B-frames."""

import pytest
from test_replay_timeline import (
    STREAM,
    Case,
    check_with_ffmpeg,
    check_with_hls_js,
    publish_case,
    wait_for_end,
)

CASE = Case(12, lambda encode: [encode(12, options="-bf 3 -intra-refresh 1")])


@pytest.fixture
def recording(start_cluster, wait_until, tmp_path):
    """The playlist's URL, and the result of publish_case."""
    cluster = start_cluster("small")
    published = publish_case(cluster, STREAM, CASE, tmp_path)
    url = cluster.get_replay_url("fra", STREAM)
    wait_for_end(wait_until, url, CASE.duration_s)
    return url, published


def test_recording_replays_whole(recording, browser, tmp_path):
    url, published = recording
    check_with_ffmpeg(url, CASE, *published, tmp_path)
    check_with_hls_js(browser, url, CASE)


@pytest.mark.xfail(strict=True, reason="Chromium cannot seek to a recovery point with B-frames")
def test_chromium_seeks(recording, browser):
    check_with_hls_js(browser, recording[0], CASE, seek_time_s=0.7 * CASE.duration_s)
