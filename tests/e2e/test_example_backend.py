"""examples/backend against a real relay."""

import json
import subprocess
import sys
import urllib.error
import urllib.request

import pytest
from http_tools import fetch_json, fetch_url
from scenario_tools import SOURCE_DIRECTORY


def post_request(url):
    with urllib.request.urlopen(urllib.request.Request(url, method="POST"), timeout=30) as response:
        return json.load(response)


def test_backend_follows_a_broadcast_through_its_own_outage_and_bans_a_user(
    start_relay, start_process, publish_stream, wait_until, tmp_path
):
    def start_backend():
        process = start_process(
            [sys.executable, SOURCE_DIRECTORY / "examples/backend/backend.py", "--port=0"]
            + ["--admin-url", relay.get_http_url("admin"), "--key-file", tmp_path / "token.key"]
            + ["--admin-token-file", tmp_path / "moderate", "--database", tmp_path / "app.sqlite"],
            stdout=subprocess.PIPE, text=True,
        )
        return process, process.stdout.readline().strip()

    def start_publisher(access):
        address = relay.get_address("RTMP")
        return publish_stream(f"rtmp://{address}/live/{access['stream']}?token={access['token']}")

    def list_states():
        return [(item["stream"], item["state"]) for item in fetch_json(f"{url}/broadcasts")]

    for name in ("moderate", "operate"):
        (tmp_path / name).write_text(name * 8)
    relay = start_relay(
        f"admin.moderate_token_file={tmp_path}/moderate", f"admin.token_file={tmp_path}/operate"
    )
    backend, url = start_backend()
    alice, mallory = (post_request(f"{url}/users/{n}/publish-token") for n in ("alice", "mallory"))
    publisher = start_publisher(alice)
    wait_until(lambda: list_states() == [("user-alice", "live")])
    replay_url = f"{relay.get_http_url()}/replay/user-alice/index.m3u8?token="
    token = relay.create_token(alice["stream"], "replay")
    wait_until(lambda: b"EXTINF" in fetch_url(replay_url + token)[1])

    backend.kill()
    publisher.terminate()
    publisher = start_publisher(mallory)
    backend, url = start_backend()
    wait_until(lambda: list_states() == [("user-mallory", "live"), ("user-alice", "recorded")])
    recording = fetch_json(f"{url}/broadcasts")[1]
    assert recording["duration_s"] > 0
    assert b"#EXT-X-ENDLIST" in fetch_url(replay_url + recording["replay_token"])[1]

    post_request(f"{url}/users/mallory/ban")
    assert publisher.wait(20) != 0
    wait_until(lambda: list_states()[0][1] != "live")
    assert start_publisher(mallory).wait(20) != 0
    with pytest.raises(urllib.error.HTTPError, match="403"):
        post_request(f"{url}/users/mallory/publish-token")
