"""Recordings need a replay token on every protocol, and a started replay outlives its token."""

import subprocess

import pytest
from http_tools import count_durable_segments, fetch_status, fetch_url
from media_tools import decode_video, encode_clip

STREAM = "show"
EXPIRED_OFFSET_MS = 120_000


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    """Larger than a pipe's buffer in each of its segments."""
    return encode_clip(tmp_path_factory.mktemp("permission") / "clip.flv", "testsrc2", "640x360", 5)


def test_recordings_need_a_replay_token_by_default(start_relay):
    relay = start_relay()
    base_url = f"{relay.get_http_url()}/replay/{STREAM}"
    replay_command = [relay.binary, "replay", STREAM, "--edge", relay.get_address("native")]
    for token in ("", relay.create_token(STREAM, "play"), relay.create_token(STREAM, "publish")):
        status, body = fetch_url(f"{base_url}/index.m3u8?token={token}")
        assert (status, b"replay token" in body) == (403, True)
        result = subprocess.run([*replay_command, "--token", token], capture_output=True, text=True)
        assert (result.returncode, "replay token" in result.stderr) == (1, True)
    assert fetch_status(f"{base_url}/index.m3u8?token={relay.create_token('x', 'replay')}") == 403
    token = relay.create_token(STREAM, "replay")
    assert fetch_status(f"{base_url}/index.m3u8?token={token}") == 404


def test_started_replay_outlives_its_token(start_cluster, start_process, clip, tmp_path):
    cluster = start_cluster("small", "--set", "auth.anonymous_replay=false")
    node = cluster.get_node("sin")
    edge = f"--edge={node['native_address']}"
    subprocess.check_call(
        [cluster.binary, "publish", STREAM, clip, edge, "--token", cluster.create_token(STREAM)]
    )
    assert count_durable_segments(node, STREAM) >= 2
    token = cluster.run_command("token", "--replay", STREAM, "--lifetime-s=60").strip()
    playlist_url = f"{cluster.get_replay_url('sin', STREAM)}?token={token}"
    entries = [line for line in fetch_url(playlist_url)[1].decode().split() if line[0] != "#"]
    segment_url = f"{node['http_url']}/replay/{STREAM}/{entries[-1]}"
    command = [cluster.binary, "replay", STREAM, edge, "--token", token, "-o", "-"]
    replay = start_process(command, stdout=subprocess.PIPE)
    first_bytes = replay.stdout.read(1)

    (cluster.state_directory / "sin-0/wall-offset-ms").write_text(str(EXPIRED_OFFSET_MS))
    assert fetch_status(playlist_url) == 403
    assert fetch_status(segment_url) == 200
    assert fetch_status(segment_url.partition("?")[0]) == 403
    (tmp_path / "replay.flv").write_bytes(first_bytes + replay.stdout.read())
    assert replay.wait(timeout=30) == 0
    assert decode_video(tmp_path / "replay.flv") == decode_video(clip)
