"""The cluster secret changes in three rolling restarts, while a stream runs."""

import secrets
import subprocess

from http_tools import fetch_status
from known_issue import check_promise, expect_known_issue
from media_tools import decode_video
from replay_tools import fetch_playlist, list_segment_urls
from restartable_deployment import deployment, encode_short_clip, ports  # noqa: F401

STREAM = "europe.show"
OLD_SECRET, NEW_SECRET = "cluster.secret", "new.secret"


def test_rotation_loses_no_frame(deployment, start_process, wait_until, tmp_path):  # noqa: F811
    def build_command(command, *arguments):
        edges = [f"--edge={deployment.get_address(site, ports.NATIVE_PORT)}" for site in "abc"]
        token = deployment.create_token(STREAM, command).decode()
        return [deployment.binary, command, STREAM, *edges, "--token", token, *arguments]

    def restart_relays(secret_file, secondary_file=None):
        settings = [f"node.secret_file={secret_file}"]
        settings += [f"node.secondary_secret_file={secondary_file}"] if secondary_file else []
        for site in "abc":
            deployment.processes[site].terminate()
            assert deployment.processes[site].wait(timeout=30) == 0
            deployment.start_relays([site], settings)

    (tmp_path / NEW_SECRET).write_text(secrets.token_hex())
    clip = encode_short_clip(tmp_path / "clip.flv", 24)
    deployment.write_topology({"europe": ["a", "b"], "asia": ["c"]})
    deployment.start_relays()
    log_path = tmp_path / "publisher.log"
    with log_path.open("w") as log:
        publisher = start_process(build_command("publish", clip), stderr=log)
    wait_until(lambda: "live at" in log_path.read_text(), description="the publisher is accepted")

    restart_relays(OLD_SECRET, NEW_SECRET)
    # This node must fetch the configuration from nodes that sign with the old secret.
    (deployment.get_data_directory("a") / "configuration.bin").unlink()
    restart_relays(NEW_SECRET, OLD_SECRET)
    assert publisher.wait(timeout=60) == 0, log_path.read_text()
    restart_relays(NEW_SECRET)

    subprocess.check_call(build_command("replay", "-o", tmp_path / "replay.flv"), timeout=60)
    assert decode_video(tmp_path / "replay.flv") == decode_video(clip)


@expect_known_issue("the grants of a public key are signed with the cluster secret")
def test_rotation_ends_no_replay_of_a_public_key(deployment, wait_until, tmp_path):  # noqa: F811
    def restart_relay(*settings):
        deployment.kill_relays()
        deployment.start_relays(settings=['auth.token_public_key_files=["token.pub"]', *settings])
        wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(url))

    for arguments in (
        "genpkey -algorithm ED25519 -out token.pem", "pkey -in token.pem -pubout -out token.pub"
    ):
        subprocess.check_call(["openssl", *arguments.split()], cwd=tmp_path)
    command = [deployment.binary, "token", "--private-key-file", "token.pem", "--replay", STREAM]
    token = subprocess.check_output(command, cwd=tmp_path, text=True).strip()
    (tmp_path / NEW_SECRET).write_text(secrets.token_hex())
    deployment.write_topology({"europe": ["a"]})
    deployment.start_relays()
    deployment.publish_clip("a", [STREAM], encode_short_clip(tmp_path / "clip.flv", 1))
    address = deployment.get_address("a", ports.HTTP_PORT)
    url = f"http://{address}/replay/{STREAM}/index.m3u8?token={token}"
    restart_relay(f"node.secondary_secret_file={NEW_SECRET}")
    segment_url = list_segment_urls(url, fetch_playlist(url))[0]

    restart_relay(f"node.secret_file={NEW_SECRET}", f"node.secondary_secret_file={OLD_SECRET}")
    assert fetch_status(segment_url) == 200
    restart_relay(f"node.secret_file={NEW_SECRET}")
    check_promise(fetch_status(segment_url) == 200, "the segment's grant is refused")
