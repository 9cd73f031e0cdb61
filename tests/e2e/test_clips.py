"""`start` and `end` on a replay, the MP4 download, and what a CDN may cache."""

import http.client
import re
import shutil
import socket
import subprocess
import time
import types
import urllib.parse
import urllib.request

import pytest
from control_client import ControlClient
from http_tools import fetch_status, fetch_url
from media_tools import decode_video
from replay_tools import fetch_playlist, list_segment_urls, play_with_hls_js, sum_durations
from restartable_deployment import deployment  # noqa: F401
from scripted_broadcast import FRAME_RATE, encode_packets, probe_media
from test_recordings_api import (  # noqa: F401
    PATH,
    STREAM,
    connect_publisher,
    get_replay_url,
    record_broadcast,
    relays,
)
from test_token_validity import sign_token

PLAY_FILE_SCRIPT = """
const [url, finish] = arguments;
const video = document.body.appendChild(document.createElement("video"));
video.muted = true;
video.onerror = () => finish(video.error.message);
video.onended = () => finish(video.currentTime);
video.onloadedmetadata = () => {
  video.playbackRate = 8;
  video.play();
};
video.src = url;
"""


def create_clip(path, duration_s, **options):
    packets = encode_packets(path, duration_s, **options)
    return types.SimpleNamespace(packets=packets, checksums=decode_video(path))


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    """It has a keyframe every 2 s and no B-frames, and its download has two parts."""
    path = tmp_path_factory.mktemp("clip") / "clip.mp4"
    return create_clip(path, 40, video="libx264 -preset ultrafast -sc_threshold 0")


def assert_is_clip(checksums, clip, start_s, end_s):
    first_index = start_s * FRAME_RATE
    assert checksums == clip.checksums[first_index:first_index + len(checksums)]
    assert start_s + len(checksums) / FRAME_RATE == pytest.approx(end_s, abs=0.1)


def test_clip_plays_as_hls_and_as_one_file(relays, wait_until, clip, browser, tmp_path):  # noqa
    record_broadcast(relays, wait_until, clip)
    url = get_replay_url(relays, "f1", "index.m3u8?start=5&end=11.2")
    playlist = fetch_playlist(url)
    assert sum_durations(playlist) == pytest.approx(7.2, abs=0.1)
    assert "#EXT-X-ENDLIST" in playlist
    assert float(re.search("TIME-OFFSET=([0-9.]+)", playlist)[1]) == pytest.approx(1, abs=0.1)
    assert_is_clip(decode_video(url), clip, 4, 11.2)
    assert play_with_hls_js(browser, url)["errors"] == []

    path = tmp_path / "download.mp4"
    for query, start_s, end_s in (
        ("", 0, 40), ("end=900&start=37", 36, 40), ("start=5&end=11.2", 4, 11.2),
    ):
        url = get_replay_url(relays, "f1", f"recording.mp4?{query}")
        subprocess.run(["curl", "--silent", "--fail", "-o", path, url], check=True, timeout=60)
        assert_is_clip(decode_video(path), clip, start_s, end_s)
        for stream in probe_media(path, "-show_streams")["streams"]:
            assert float(stream["start_time"]) < 0.1
            assert float(stream["duration"]) == pytest.approx(end_s - start_s, abs=0.1)
    assert browser.execute_async_script(PLAY_FILE_SCRIPT, url) == pytest.approx(7.2, abs=0.2)
    status, body = fetch_url(url, "HEAD")
    assert (status, body) == (200, b"")

    for name in ("index.m3u8", "recording.mp4"):
        for query in ("start=-1", "start=x", "end=nan", "end=1e30", "start=5&end=5", "end="):
            status, body = fetch_url(get_replay_url(relays, "f1", f"{name}?{query}"))
            assert status == 400 and b"query parameter" in body, query
        status, body = fetch_url(get_replay_url(relays, "f1", f"{name}?start=41"))
        assert status == 404 and b"from 41 s on" in body
        status, body = fetch_url(get_replay_url(relays, "f1", f"{name}?generation=999"))
        assert status == 404 and b"no recording of generation 999" in body


def test_clip_of_a_running_broadcast_ends_once_it_is_recorded(relays, wait_until, clip):  # noqa
    url = get_replay_url(relays, "f1", "index.m3u8?start=2&end=15")
    with connect_publisher(relays, "h1") as publisher:
        publisher.send_packets(p for p in clip.packets if p.decode_time_s < 11)
        wait_until(lambda: sum_durations(fetch_playlist(url)) > 5)
        with urllib.request.urlopen(url) as response:
            reloaded_url, running_playlist = response.url, response.read().decode()
        assert "format_pin" in reloaded_url and "ENDLIST" not in running_playlist
        publisher.send_packets(p for p in clip.packets if p.decode_time_s >= 11)
        wait_until(lambda: "ENDLIST" in fetch_playlist(reloaded_url))
        assert fetch_playlist(reloaded_url).startswith(running_playlist)
        assert_is_clip(decode_video(url), clip, 2, 15)


def test_download_fails_instead_of_omitting_media(relays, wait_until, tmp_path):  # noqa: F811
    noise = "libx264 -preset ultrafast -qp 0 -sc_threshold 0"
    options = {"video": noise, "options": "-vf noise=alls=100:allf=t", "size": "320x180"}
    large_clip = create_clip(tmp_path / "large.mp4", 20, **options)
    generation = record_broadcast(relays, wait_until, large_clip)
    record_broadcast(relays, wait_until, create_clip(tmp_path / "opus.mp4", 2, audio="libopus"))
    status, body = fetch_url(get_replay_url(relays, "f1", "recording.mp4"))
    assert status == 422 and b"the audio format changes at 20" in body

    url = get_replay_url(relays, "f1", f"recording.mp4?generation={generation}")
    with urllib.request.urlopen(url) as response:
        ControlClient(relays.get_admin_url("a1")).call_operation("DELETE", f"{PATH}/recordings")
        with pytest.raises((http.client.IncompleteRead, ConnectionError)):
            response.read()


def is_connection_open(connection):
    """The edge's socket is established, whatever its buffers hold."""
    client_port = connection.getsockname()[1]
    command = ["ss", "-Htn", "state", "established", f"dport = :{client_port}"]
    return bool(subprocess.check_output(command).strip())


@pytest.mark.parametrize("query", ["", "&end=4"], ids=["first_part", "last_part"])
def test_revocation_and_deletion_close_a_download(relays, wait_until, tmp_path, query):  # noqa
    noise = "libx264 -preset ultrafast -qp 0 -sc_threshold 0"
    options = {"video": noise, "options": "-vf noise=alls=100:allf=t", "size": "320x180"}
    record_broadcast(relays, wait_until, create_clip(tmp_path / "large.mp4", 12, **options))
    client = ControlClient(relays.get_admin_url("a1"))

    def start_download(user_id):
        claims = {"sub": STREAM, "scope": "replay", "uid": user_id, "exp": time.time() + 600}
        token = sign_token((relays.directory / "token.key").read_bytes(), claims)
        url = urllib.parse.urlsplit(get_replay_url(relays, "f1", f"recording.mp4?token={token}"))
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.connect((url.hostname, url.port))
        connection.sendall(f"GET {url.path}?{url.query}{query} HTTP/1.1\r\n\r\n".encode())
        assert b" 200 " in connection.recv(100)
        return connection

    with start_download("revoked") as revoked, start_download("other") as other:
        client.call_operation("POST", "/v1/revocations", user_id="revoked")
        wait_until(lambda: not is_connection_open(revoked), timeout_s=5)
        assert is_connection_open(other)
        client.call_operation("DELETE", f"{PATH}/recordings")
        wait_until(lambda: not is_connection_open(other), timeout_s=5)


def test_download_states_lost_segments_and_joins_other_picture_sizes(
    relays, wait_until, browser, tmp_path  # noqa: F811
):
    clips = [create_clip(tmp_path / f"{size}.mp4", 4, size=size) for size in ("160x90", "320x240")]
    record_broadcast(relays, wait_until, clips[0], "h1", record_regions=["home"])
    record_broadcast(relays, wait_until, clips[0], "a1", record_regions=["away"])
    record_broadcast(relays, wait_until, clips[1], "h1", record_regions=["home"])
    url = get_replay_url(relays, "f1", "recording.mp4")
    browser.get(get_replay_url(relays, "f1", "no-page"))
    assert browser.execute_async_script(PLAY_FILE_SCRIPT, url) == pytest.approx(12.4, abs=0.4)
    frames = probe_media(url, "-show_frames", "-select_streams", "v")["frames"]
    widths = [frame["width"] for frame in frames]
    assert widths == [160] * 8 * FRAME_RATE + [320] * 4 * FRAME_RATE

    relays.kill_relays(["a1", "a2"])
    assert fetch_status(url) == 503
    for site in ("a1", "a2"):
        shutil.rmtree(relays.get_data_directory(site))
    relays.start_relays(["a1", "a2"])
    wait_until(lambda: fetch_status(url) == 410)
    assert b"partial=1" in fetch_url(url)[1]
    with urllib.request.urlopen(url + "?partial=1") as response:
        assert response.headers["Zephyr-Lost-Segments"] == "2"
    assert len(decode_video(url + "?partial=1")) == 8 * FRAME_RATE


def test_only_a_public_replay_may_be_cached_by_a_cdn(relays, wait_until, clip):  # noqa: F811
    def read_cache_control(url):
        with urllib.request.urlopen(url) as response:
            return response.headers["Cache-Control"]

    record_broadcast(relays, wait_until, clip)
    url = get_replay_url(relays, "f1")
    assert read_cache_control(url) == "no-cache"
    segment_url = list_segment_urls(url, fetch_playlist(url))[0]
    assert read_cache_control(segment_url).startswith("public, max-age=600,")

    relays.kill_relays(["f1"])
    relays.start_relays(["f1"], ["edge.replay_cache_s=30"])
    assert fetch_status(get_replay_url(relays, "f1", "recording.mp4")) == 403
    query = "?token=" + relays.create_token(STREAM, "replay").decode()
    segment_url = list_segment_urls(url, wait_until(lambda: fetch_playlist(url + query)))[0]
    assert read_cache_control(segment_url).startswith("private, max-age=30,")
    assert decode_video(get_replay_url(relays, "f1", "recording.mp4" + query)) == clip.checksums
