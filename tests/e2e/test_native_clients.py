"""`zephyr publish`, `watch` and `replay`, and the client library's failover, on real relays."""

import re
import socket
import subprocess
import time

import pytest
from http_tools import fetch_json, read_metrics
from media_tools import FFMPEG, decode_video, encode_clip, encode_file
from scenario_tools import assert_promises_held, write_small_scenario

STREAM = "europe.show"
CLIP_DURATION_S = 6
# After the end of a session, until its last watermark has expired.
END_WATERMARK_DURATION_S = 3.5


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    path = tmp_path_factory.mktemp("native") / "clip.flv"
    return encode_clip(path, "testsrc2", "160x90", CLIP_DURATION_S)


@pytest.fixture
def start_client(zephyr_binary, start_process, tmp_path):
    """start_client(command, *arguments) returns a Popen for STREAM with the method read_log."""
    log_paths = []

    def start(command, *arguments, **options):
        log_paths.append(log_path := tmp_path / f"{command}-{len(log_paths)}.log")
        with log_path.open("w") as log:
            process = start_process(
                [zephyr_binary, command, STREAM, *arguments], stderr=log, **options
            )
        process.read_log = log_path.read_text
        return process

    return start


def assert_exit_code(process, expected_code, expected_text=""):
    assert process.wait(timeout=60) == expected_code, process.read_log()
    assert expected_text in process.read_log()


def assert_is_subsequence(frames, expected_frames):
    """A loaded machine may cause gaps, but never a wrong, repeated or reordered picture."""
    remaining = iter(expected_frames)
    assert all(frame in remaining for frame in frames)


def test_recording_is_complete_after_publisher_edge_dies(
    start_cluster, start_client, wait_until, clip, tmp_path
):
    cluster = start_cluster("small")
    discover_at = {s: ["--discover", cluster.get_node(s)["http_url"]] for s in ("cgk", "lon")}
    viewer = start_client("watch", *discover_at["lon"], "-o", tmp_path / "live.flv")
    edges = [f"--edge={cluster.get_node(site)['native_address']}" for site in ("cgk", "sin")]
    publisher = start_client("publish", clip, *edges, "--token", cluster.create_token(STREAM))
    wait_until(lambda: "kbit/s" in viewer.read_log(), description="two seconds arrive")
    cluster.apply_fault(type="kill_site", site="cgk")
    assert_exit_code(publisher, 0, f"live at {cluster.get_node('sin')['native_address']}")
    assert_exit_code(viewer, 0)

    expected_frames = decode_video(clip)
    live_frames = decode_video(tmp_path / "live.flv")
    assert len(live_frames) > len(expected_frames) / 3
    assert_is_subsequence(live_frames, expected_frames)
    replay = start_client("replay", *discover_at["lon"], "-o", tmp_path / "replay.flv")
    assert_exit_code(replay, 0)
    assert decode_video(tmp_path / "replay.flv") == expected_frames
    assert_exit_code(start_client("watch", *discover_at["cgk"]), 1, "cannot discover edges")


def test_isolated_edge_reports_last_frames_as_gap(start_cluster, start_client, wait_until, clip):
    """The other edges are full, so the viewer cannot avoid the loss by a failover."""
    cluster = start_cluster("small", "--set", "edge.workers=1", "--set", "edge.max_viewers=2")
    sides = [["cgk"], ["sin", "fra", "lon"]]
    for node in map(cluster.get_node, sides[1]):
        for _ in range(2):
            start_client("watch", "--follow", "--edge", node["native_address"])
        wait_until(lambda: read_metrics(node["admin_url"])["edge_viewers"] == 2)
    viewer = start_client("watch", "--edge", cluster.get_node("cgk")["native_address"])
    edge = cluster.get_node("lon")["native_address"]
    token = cluster.create_token(STREAM)
    publisher = start_client("publish", clip, "--edge", edge, "--token", token)
    wait_until(lambda: "kbit/s" in viewer.read_log(), description="two seconds arrive")
    cluster.apply_fault(type="partition", sides=sides)
    assert_exit_code(publisher, 0)
    time.sleep(END_WATERMARK_DURATION_S)
    cluster.apply_fault(type="heal", sides=sides)
    assert_exit_code(viewer, 0)
    assert re.search(r"frames; [1-9]\d* in gaps", viewer.read_log()), viewer.read_log()


def test_full_edge_redirects_new_viewer(start_cluster, start_client, publish_stream, wait_until):
    cluster = start_cluster("small", "--set", "edge.workers=1", "--set", "edge.max_viewers=1")
    publish_stream(cluster.create_publish_url("sin", STREAM))
    edge = cluster.get_node("fra")["native_address"]
    admitted = start_client("watch", "--edge", edge)
    wait_until(lambda: "first picture" in admitted.read_log())
    new_viewer = start_client("watch", "--edge", edge)
    expected_edge = cluster.get_node("lon")["native_address"]
    wait_until(lambda: f"{expected_edge}: " in new_viewer.read_log(), description="lon serves it")
    assert f"{edge}: " in admitted.read_log()


def test_pipe_input_viewer_tokens_and_fast_start(
    start_relay, start_client, start_process, wait_until
):
    relay = start_relay("auth.anonymous_play=false", "edge.workers=1")
    edge = f"--edge={relay.get_address('native')}"
    play_token = f"--token={relay.create_token(STREAM, 'play')}"
    assert_exit_code(start_client("watch", edge), 1, "rejected")
    assert_exit_code(start_client("replay", edge), 1, "rejected")

    first_viewer = start_client("watch", edge, play_token, "--fast-start")
    encoder = start_process(
        FFMPEG
        + "-re -f lavfi -i testsrc=s=160x90:r=15 -c:v libx264 -tune zerolatency -g 150".split()
        + "-sc_threshold 0 -f flv -".split(),
        stdout=subprocess.PIPE,
    )
    token = relay.create_token(STREAM)
    publisher = start_client("publish", "-", edge, "--token", token, stdin=encoder.stdout)
    wait_until(lambda: "kbit/s" in first_viewer.read_log(), description="two seconds arrive")
    late_viewer = start_client("watch", edge, play_token, "--fast-start")
    wait_until(lambda: "first picture" in late_viewer.read_log())
    assert " 0 decode-only frames" not in late_viewer.read_log()

    publisher.terminate()
    for process in (publisher, first_viewer, late_viewer):
        assert_exit_code(process, 0)
    assert token not in relay.read_log() + publisher.read_log()


def test_one_site_relay_lists_itself_for_discovery(
    start_relay, start_client, publish_stream, wait_until
):
    relay = start_relay()
    publish_stream(relay.create_publish_url(STREAM))
    viewer = start_client("watch", "--discover", relay.get_http_url())
    wait_until(lambda: "first picture" in viewer.read_log())
    (edge,) = fetch_json(f"{relay.get_http_url()}/v1/edges")["edges"]
    assert edge["http_url"] == relay.get_http_url()
    assert edge["rtmp_url"] == f"rtmp://{relay.get_address('RTMP')}"


def test_errors_name_their_cause(start_relay, start_client, clip, tmp_path):
    relay = start_relay()
    edge = f"--edge={relay.get_address('native')}"
    token = f"--token={relay.create_token(STREAM)}"
    text_file = tmp_path / "notes.txt"
    text_file.write_text("These bytes are not a video.")
    assert_exit_code(start_client("publish", clip, edge, "--token=wrong"), 1, "rejected")
    assert_exit_code(start_client("publish", text_file, edge, token), 1, "notes.txt is not FLV")
    old_codec_file = encode_file(tmp_path / "old.flv", "-f lavfi -i testsrc -t 1 -c:v flv1")
    assert_exit_code(start_client("publish", old_codec_file, edge, token), 1, "supported codec")
    trace = fetch_json(f"{relay.get_http_url('admin')}/v1/streams/{STREAM}")
    assert trace is None, "invalid input must not claim the stream"
    assert_exit_code(start_client("publish", tmp_path / "absent", edge), 1, "cannot open")
    assert_exit_code(start_client("watch", "--edge=localhost"), 1, "localhost")
    assert_exit_code(start_client("watch", edge, "--duration-s=1"), 1, "received no frame")
    with socket.socket() as unlistened:
        unlistened.bind(("127.0.0.1", 0))
        closed_edge = f"--edge=127.0.0.1:{unlistened.getsockname()[1]}"
        publisher = start_client("publish", clip, closed_edge, "--timeout-s=1")
        assert_exit_code(publisher, 1, "no edge accepted the stream within 1 s")


def run_small_topology(run_scenario, tmp_path, duration_s, events):
    viewer_keys = "fast_start = true\nmean_watch_s = 10.0\n"
    report = run_scenario(write_small_scenario(tmp_path, duration_s, events, viewer_keys))
    assert_promises_held(report)
    assert report["segments"]["replayed"] > 0
    assert report["reconnect_ms"]["max"] > 0
    return report


def test_rolling_restart_keeps_every_promise(run_scenario, tmp_path):
    events = [
        f'at_s = {3 + 5 * index}\ntype = "restart_site"\nsite = "{site}"\ngraceful = true'
        for index, site in enumerate(("sin", "fra", "cgk", "lon"))
    ]
    report = run_small_topology(run_scenario, tmp_path, 22, events)
    assert report["edge_failover_stall_ms"] == 0, "a graceful restart must excuse nothing"


def test_publisher_switches_and_stalled_viewers_keep_every_promise(run_scenario, tmp_path):
    events = [
        f'at_s = {3 + 2 * index}\ntype = "switch_publisher"\ngroup = "live"\nold_session = "{mode}"'
        for index, mode in enumerate(("sending", "silent", "closed"))
    ]
    events.append('at_s = 3\ntype = "stall_viewers"\ngroup = "live"\ncount = 4\nduration_s = 2')
    run_small_topology(run_scenario, tmp_path, 11, events)
