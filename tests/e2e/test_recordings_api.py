"""Dated broadcasts, deletion on request, and tokens that restrict a recording, on two regions."""

import json
import re
import shutil
import subprocess
import time
import types
import urllib.request

import pytest
from control_client import ControlClient
from http_tools import fetch_status, fetch_url
from media_tools import decode_video
from replay_tools import fetch_playlist, list_segment_urls, play_with_hls_js, sum_durations
from restartable_deployment import deployment, encode_short_clip, ports  # noqa: F401
from scripted_broadcast import ScriptedPublisher, encode_packets
from test_token_validity import sign_token

STREAM = "home.show"
PATH = f"/v1/streams/{STREAM}"
REGIONS = {"home": ["h1", "h2"], "away": ["a1", "a2"], "far": ["f1"]}


@pytest.fixture(scope="module")
def clips(tmp_path_factory):
    """Three clips of 4 s whose payloads differ."""
    results = []
    for hue in (0, 120, 240):
        path = tmp_path_factory.mktemp("clip") / "clip.mp4"
        packets = encode_packets(path, 4, options=f"-vf hue=h={hue}")
        keyframes = [p.payload[-64:] for p in packets if p.track == "video" and p.is_keyframe]
        results.append(
            types.SimpleNamespace(packets=packets, checksums=decode_video(path), marks=keyframes)
        )
    return results


@pytest.fixture
def relays(deployment):  # noqa: F811
    deployment.write_topology(REGIONS)
    deployment.start_relays(settings=["auth.anonymous_replay=true"])
    return deployment


def connect_publisher(relays, site, stream=STREAM, **claims):
    claims |= {"sub": stream, "scope": "publish", "exp": time.time() + 600}
    token = sign_token((relays.directory / "token.key").read_bytes(), claims)
    url = f"rtmp://{relays.get_address(site, ports.RTMP_PORT)}/live/{stream}?token={token}"
    cluster = types.SimpleNamespace(
        get_node=lambda name: {"admin_url": relays.get_admin_url(name)},
        create_publish_url=lambda *_: url,
    )
    return ScriptedPublisher(cluster, site, stream)


def list_broadcasts(relays, site="a2"):
    client = ControlClient(relays.get_admin_url(site))
    return client.call_operation("GET", f"{PATH}/broadcasts")["broadcasts"]


def record_broadcast(relays, wait_until, clip, site="h1", **claims):
    """Return the broadcast's generation, once both copies are stored."""
    count = len(list_broadcasts(relays))
    with connect_publisher(relays, site, **claims) as publisher:
        publisher.send_packets(clip.packets)
    wait_until(lambda: [b["is_finished"] for b in list_broadcasts(relays)[count:]] == [True])
    return list_broadcasts(relays)[-1]["generation"]


def list_sites_with_media(relays, clip, directory=""):
    def has_media(path):
        try:
            return any(mark in path.read_bytes() for mark in clip.marks)
        except (FileNotFoundError, IsADirectoryError):
            return False

    return [
        site for site in relays.sites
        if any(map(has_media, (relays.get_data_directory(site) / directory).rglob("*")))
    ]


def get_replay_url(relays, site, name="index.m3u8"):
    return f"http://{relays.get_address(site, ports.HTTP_PORT)}/replay/{STREAM}/{name}"


def run_streams_command(relays, *arguments):
    command = [relays.binary, "streams", *arguments, "--admin-url", relays.get_admin_url("a2")]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def test_deleting_one_broadcast_ends_its_replay_and_erases_it(relays, wait_until, clips):
    start_time = time.time()
    generations = [record_broadcast(relays, wait_until, clip) for clip in clips]
    for broadcast in list_broadcasts(relays, "f1"):
        # The publisher sends faster than real time.
        assert start_time - 3 <= broadcast["started_at"] <= broadcast["ended_at"] <= time.time()
        assert (broadcast["segment_count"], broadcast["lost_segment_count"]) == (2, 0)
        assert broadcast["duration_ms"] == 4000
    url = get_replay_url(relays, "f1", f"index.m3u8?generation={generations[1]}")
    segment_url = list_segment_urls(url, fetch_playlist(url))[0]
    assert fetch_status(segment_url) == 200
    assert len(list_sites_with_media(relays, clips[1])) == 2

    client = ControlClient(relays.get_admin_url("a1"))
    for _ in range(2):
        reply = client.call_operation("DELETE", f"{PATH}/recordings?generation={generations[1]}")
        assert reply["is_erased"] and reply["last_generation"] == generations[1]
        assert list_sites_with_media(relays, clips[1]) == []
    assert fetch_status(url) == fetch_status(segment_url) == 404
    assert [b["generation"] for b in list_broadcasts(relays)] == generations[::2]
    playlist = fetch_playlist(get_replay_url(relays, "f1"))
    assert "GAP" not in playlist and sum_durations(playlist) == pytest.approx(8, abs=0.5)
    for name in ("index.m3u8", "recording.mp4"):
        checksums = decode_video(get_replay_url(relays, "f1", name))
        assert checksums == clips[0].checksums + clips[2].checksums

    for query, status in (
        (f"generation={generations[2] + 1}", 404), ("generation=0", 400), ("generation=x", 400),
        ("generation=1&last_generation=1", 400), ("broadcast=1", 400),
    ):
        assert client.send_request("DELETE", f"{PATH}/recordings?{query}")[0] == status
    assert run_streams_command(relays, "delete-recordings", STREAM).returncode != 0
    assert len(run_streams_command(relays, "broadcasts", STREAM).stdout.splitlines()) == 3
    assert run_streams_command(relays, "delete-recordings", STREAM, "--all").returncode == 0
    assert list_broadcasts(relays) == [] and fetch_status(get_replay_url(relays, "h2")) == 404
    record_broadcast(relays, wait_until, clips[1])
    assert decode_video(get_replay_url(relays, "h2")) == clips[1].checksums


def test_running_playlist_keeps_its_numbers_after_a_deletion(relays, wait_until, clips, browser):
    def list_numbered_segments(playlist):
        first_number = int(re.search(r"MEDIA-SEQUENCE:(\d+)", playlist)[1])
        return dict(enumerate(list_segment_urls(url, playlist), first_number))

    generations = [record_broadcast(relays, wait_until, clip) for clip in clips]
    client, url = ControlClient(relays.get_admin_url("a1")), get_replay_url(relays, "f1")
    with connect_publisher(relays, "h1") as publisher:
        publisher.send_packets(clips[1].packets)
        wait_until(lambda: sum_durations(fetch_playlist(url)) > 12)
        with urllib.request.urlopen(url) as response:
            url, segments = response.url, list_numbered_segments(response.read().decode())
        for generation in generations[::2]:
            client.call_operation("DELETE", f"{PATH}/recordings?generation={generation}")
    wait_until(lambda: "ENDLIST" in fetch_playlist(url))
    playlist = fetch_playlist(url)
    kept_segments = {n: u for n, u in segments.items() if f"/{generations[0]}-" not in u}
    assert kept_segments.items() <= list_numbered_segments(playlist).items()
    assert min(kept_segments) == min(list_numbered_segments(playlist)) > 0
    gap_count = sum(f"/{generations[2]}-" in segment_url for segment_url in segments.values())
    assert playlist.count("#EXT-X-GAP") == gap_count > 0
    report = play_with_hls_js(browser, url)
    # hls.js reports that it skips the gap.
    assert {error.split()[0] for error in report["errors"]} <= {"fragGap", "bufferSeekOverHole"}


def test_deletion_reaches_the_journal_that_another_stream_keeps(relays, wait_until, clips):
    other = connect_publisher(relays, "h1", "home.other")
    other.send_packets(clips[1].packets[:20])
    wait_until(lambda: list_sites_with_media(relays, clips[1], "spool"))
    with connect_publisher(relays, "h1") as publisher:
        publisher.send_packets(clips[0].packets[:-20])
        wait_until(lambda: list_sites_with_media(relays, clips[0], "spool"))
        client = ControlClient(relays.get_admin_url("f1"))
        assert client.call_operation("DELETE", f"{PATH}/recordings")["is_erased"]
        assert list_sites_with_media(relays, clips[0]) == []
        publisher.send_packets(clips[0].packets[-20:])
    assert list_broadcasts(relays) == []

    relays.kill_relays(["h1"])
    other.socket.close()
    relays.start_relays(["h1"])
    wait_until(lambda: len(list_sites_with_media(relays, clips[1], "segments")) == 2)
    assert relays.list_damaged_files("h1") == []
    assert list_sites_with_media(relays, clips[0]) == []


def test_absent_holder_is_pending_and_a_backup_restores_nothing(relays, wait_until, clips):
    generation = record_broadcast(relays, wait_until, clips[0], "f1")
    relays.kill_relays(["f1"])
    directory = relays.get_data_directory("f1")
    backup = shutil.copytree(directory, directory.with_suffix(".backup"))
    result = run_streams_command(relays, "delete-recordings", STREAM, "--all", "--json")
    assert result.returncode == 1 and f"--last-generation {generation}" in result.stderr
    assert json.loads(result.stdout)["pending_nodes"] == ["f1/0"]
    assert list_sites_with_media(relays, clips[0]) == ["f1"]
    assert fetch_status(get_replay_url(relays, "a1")) == 404

    relays.start_relays(["f1"])
    client = ControlClient(relays.get_admin_url("h1"))
    target = f"{PATH}/recordings?last_generation={generation}"
    wait_until(lambda: client.send_request("DELETE", target)[0] == 200)
    assert list_sites_with_media(relays, clips[0]) == []

    relays.kill_relays(["f1"])
    shutil.rmtree(directory)
    backup.rename(directory)
    relays.start_relays(["f1"], ["auth.anonymous_replay=true"])
    assert fetch_url(get_replay_url(relays, "f1"))[0] == 404
    wait_until(lambda: list_sites_with_media(relays, clips[0]) == [])


def test_tokens_and_the_policy_restrict_a_recording(relays, wait_until, clips):
    with connect_publisher(relays, "h1", record=False) as publisher:
        publisher.send_packets(clips[0].packets)
    record_broadcast(relays, wait_until, clips[1], record_regions=["away"])
    assert list_sites_with_media(relays, clips[0]) == []
    assert list_sites_with_media(relays, clips[1], "segments") == ["a1", "a2"]
    client = ControlClient(relays.get_admin_url("f1"))
    listing = client.call_operation("GET", f"{PATH}/segments")
    assert (len(listing["segments"]), len(listing["single_region_segments"])) == (0, 2)

    relays.kill_relays(["f1"])
    relays.start_relays(["f1"], ['record.regions=["home", "far"]'])
    record_broadcast(relays, wait_until, clips[2], "f1", record_regions=["home", "away"])
    assert list_sites_with_media(relays, clips[2], "segments") == ["h1", "h2"]


def test_native_publisher_of_one_region_ends_without_acknowledgements(relays, tmp_path):
    command = [relays.binary, "token", "--key-file", relays.directory / "token.key"]
    token = subprocess.check_output(command + ["--publish", STREAM, "--record-regions", "away"])
    clip = encode_short_clip(tmp_path / "clip.flv", 5)
    command = [relays.binary, "publish", STREAM, clip, "--token", token.strip()]
    subprocess.run(command + ["--edge", relays.get_address("h1", ports.NATIVE_PORT)], check=True)
    assert decode_video(get_replay_url(relays, "f1", "recording.mp4")) == decode_video(clip)
    assert relays.read_metrics("h1")["storage_durable_segments_total"] == 0


def test_invalid_recording_claim_refuses_the_publisher(relays, tmp_path):
    clip = encode_short_clip(tmp_path / "clip.flv", 1)
    for claims, message in (
        ({"record": "no"}, '"record" claim must be true or false'),
        ({"record_regions": "home"}, "must be an array"),
        ({"record_regions": []}, "must be an array"),
        ({"record_regions": ["mars"]}, 'unknown region "mars"; defined regions: away, far, home'),
        ({"record_regions": ["far"]}, "needs two sites"),
    ):
        claims |= {"sub": STREAM, "scope": "publish", "exp": time.time() + 600}
        token = sign_token((relays.directory / "token.key").read_bytes(), claims)
        command = [relays.binary, "publish", STREAM, clip, "--token", token]
        command += ["--edge", relays.get_address("h1", ports.NATIVE_PORT)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 1 and message in result.stderr
