"""Renditions from ffmpeg and from Chromium, and viewers behind a slow downlink."""

import json
import os
import socket
import subprocess
import time

import pytest
from http_tools import read_metrics
from media_tools import FFMPEG, decode_track, decode_video, encode_file
from network_clients import ADMIN_URL, STREAM
from releases import find_release
from test_webrtc import PeerPage

pytest_plugins = ["network_fixtures"]

DURATION_S = 8
SOURCE = "-f lavfi -i testsrc2=size=320x180:rate=25,noise=alls=30:allf=t"
ENCODER = f"-t {DURATION_S} -pix_fmt yuv420p -c:v libx264 -preset veryfast -g 25 -sc_threshold 0"
TOP_OPTIONS = f"{ENCODER} -b:v 2M -c:a aac -b:a 32k"
# Half the frame rate, and no B-frames.
LOW_OPTIONS = f"{ENCODER} -vf scale=160:90,fps=12.5 -g 12 -bf 0 -b:v 100k -an"

# The slow viewers' site is reached only through `transit`.
SCENARIO = """
duration_s = {duration_s}
sites = [
  {{name = "source", region = "asia", latitude = 0, longitude = 0}},
  {{name = "transit", region = "asia", latitude = 0, longitude = 1}},
  {{name = "edge", region = "asia", latitude = 0, longitude = 2}},
]
links = [
  {{sites = ["source", "transit"], delay_ms = 5, capacity_mbps = 100}},
  {{sites = ["transit", "edge"], delay_ms = 5, capacity_mbps = 100}},
]
profiles = [{{name = "slow", round_trip_ms = 40, downlink_mbps = 1.2, block_udp = true}}]
viewers = [
  {{group = "live", count = 2, sites = ["edge"], profile = "slow", start_s = {start_s}}},
  {{group = "live", sites = ["transit"], start_s = {start_s}}},
]

[[publishers]]
group = "live"
sites = ["source"]
bitrate_kbps = 1500
audio_kbps = 48
keyframe_interval_s = 1
rendition_ratios = [0.3]
disposable_frames = true
record = false
start_s = {start_s}
"""


def list_picture_widths(path):
    command = ["ffprobe", "-v", "error", "-select_streams", "v", "-show_entries", "frame=width"]
    output = subprocess.check_output([*command, "-of", "json", path])
    return [frame["width"] for frame in json.loads(output)["frames"]]


def remove_incomplete_tag(data):
    end = 13
    while (next_end := end + 15 + int.from_bytes(data[end:][1:4], "big")) <= len(data):
        end = next_end
    return data[:end]


@pytest.mark.usefixtures("dedicated_cores")
def test_each_viewer_gets_the_rendition_of_its_downlink(
    zephyr_binary, network, start_lone_relay, wait_until, tmp_path
):
    old_client = find_release("0.2.0")
    top = encode_file(tmp_path / "top.flv", f"{SOURCE} -f lavfi -i sine {TOP_OPTIONS}")
    low = encode_file(tmp_path / "low.flv", f"{SOURCE} {LOW_OPTIONS}")
    edge = network.add_host()
    start_lone_relay(edge, "auth.anonymous_replay=true")

    def start_slow_client(build_command):
        phone = network.add_host()
        network.connect_hosts(edge, phone, round_trip_ms=30, downlink_mbps=1.2)
        return phone.start_process(build_command(f"10.0.{network.link_count}.1"))

    def build_watch_command(binary, name, address):
        return [binary, "watch", STREAM, f"--edge={address}:7401", "-o", tmp_path / f"{name}.flv"]

    def build_ffmpeg_command(name, url):
        return FFMPEG + ["-i", url, "-map", "0:v", "-map", "0:a", "-c", "copy", tmp_path / name]

    viewers = [
        edge.start_process(build_watch_command(zephyr_binary, "fast", "127.0.0.1")),
        start_slow_client(lambda address: build_watch_command(zephyr_binary, "native", address)),
        start_slow_client(lambda address: build_watch_command(old_client, "old", address)),
        start_slow_client(
            lambda address: build_ffmpeg_command("rtmp.flv", f"rtmp://{address}/live/{STREAM}")
        ),
        start_slow_client(
            lambda address: ["curl", "--silent", "-o", tmp_path / "http.flv"]
            + [f"http://{address}:8080/live/{STREAM}.flv"]
        ),
    ]
    wait_until(lambda: edge.read_metric(ADMIN_URL, "edge_viewers") == [len(viewers)])
    # ffmpeg opens the pipes in another order than `zephyr publish`.
    pipes = [tmp_path / "top.pipe", tmp_path / "low.pipe"]
    for pipe in pipes:
        os.mkfifo(pipe)
    publisher = edge.start_process(
        [zephyr_binary, "publish", STREAM, "--edge=127.0.0.1:7401", pipes[0]]
        + ["--rendition", pipes[1]]
    )
    edge.start_process(
        FFMPEG + ["-y", "-re", "-i", top, "-re", "-i", low]
        + ["-map", "1", "-c", "copy", "-f", "flv", pipes[1]]
        + ["-map", "0", "-c", "copy", "-f", "flv", pipes[0]]
    )  # fmt: skip
    assert publisher.wait(timeout=60) == 0
    for viewer in viewers:
        viewer.wait(timeout=60)

    top_frames, low_frames = set(decode_video(top)), set(decode_video(low))
    audio_frame_count = len(decode_track(top, "a"))
    assert set(decode_video(tmp_path / "fast.flv")) <= top_frames
    assert set(decode_video(tmp_path / "old.flv")) <= top_frames
    for name in ("native", "rtmp", "http"):
        frames = decode_video(tmp_path / f"{name}.flv")
        assert set(frames) <= top_frames | low_frames, name
        assert len(set(frames) & low_frames) > len(low_frames) / 3, name
        assert len(decode_track(tmp_path / f"{name}.flv", "a")) > 0.7 * audio_frame_count, name

    replay = tmp_path / "replay.flv"
    edge.run_command([zephyr_binary, "replay", STREAM, "--edge=127.0.0.1:7401", "-o", replay])
    assert decode_video(replay) == decode_video(top)


def test_publishes_while_ffmpeg_holds_the_main_output_for_its_audio(
    zephyr_binary, start_relay, start_process, tmp_path
):
    source = SOURCE.replace("rate=25", "rate=120")
    top = encode_file(tmp_path / "top.flv", f"{source} -f lavfi -i sine=d=0.2 {TOP_OPTIONS} -t 4")
    relay = start_relay("auth.anonymous_publish=true", "auth.anonymous_replay=true")
    edge = f"--edge={relay.get_address('native')}"
    pipes = [tmp_path / "top.pipe", tmp_path / "low.pipe"]
    for pipe in pipes:
        os.mkfifo(pipe)
    publisher = start_process(
        [zephyr_binary, "publish", STREAM, edge, pipes[0], "--rendition", pipes[1]]
    )
    start_process(
        FFMPEG + ["-y", "-re", "-i", top, "-c", "copy", "-f", "flv", pipes[0]]
        + ["-c", "copy", "-an", "-f", "flv", pipes[1]]
    )  # fmt: skip
    assert publisher.wait(timeout=60) == 0
    subprocess.check_call([zephyr_binary, "replay", STREAM, edge, "-o", tmp_path / "replay.flv"])
    assert decode_video(tmp_path / "replay.flv") == decode_video(top)


def run_slow_viewers(run_scenario, tmp_path, events, *arguments, start_s=0):
    """Return the report, and the slow viewers' frame counts by rendition."""
    path = tmp_path / "scenario.toml"
    text = SCENARIO.format(start_s=start_s, duration_s=start_s + 12)
    path.write_text(text + "".join(f"[[events]]\n{event}\n" for event in events))
    report = run_scenario(path, *arguments)
    for promise in ("order", "deadline", "single_publisher"):
        assert report["promises"][promise], [entry["detail"] for entry in report["violations"]]
    assert report["frames"]["late"] == 0
    transit_frames = report["frames_by_site"]["transit"]
    assert transit_frames["on_time"] >= 0.99 * transit_frames["expected"] > 0
    return report, report["last_mile"]["viewers"]["slow"]["video"]["frames_by_rendition"]


def test_lower_rendition_crosses_sites_and_follows_takeover(run_scenario, tmp_path):
    event = 'at_s = 6\ntype = "switch_publisher"\ngroup = "live"\nold_session = "sending"'
    report, frame_counts = run_slow_viewers(run_scenario, tmp_path, [event])
    assert frame_counts[1] > 2 * frame_counts[0]
    assert sum(report["last_mile"]["viewers"]["slow"]["video"]["decodable_by_second"][-4:]) > 0


def test_slow_viewers_get_audio_and_video_across_a_released_relay(run_scenario, tmp_path):
    events = [
        f'at_s = {at_s}\ntype = "restart_node"\nsite = "{site}"\nnode = 0\ngraceful = true'
        for at_s, site in [(0.5, "source"), (4, "edge")]
    ]
    arguments = ["--upgrade-from", find_release()]
    report, _ = run_slow_viewers(run_scenario, tmp_path, events, *arguments, start_s=8)
    slow_viewers = report["last_mile"]["viewers"]["slow"]
    for track in ("audio", "video"):
        assert sum(slow_viewers[track]["decodable_by_second"][-4:]) > 0


def test_simulcast_layers_become_renditions(start_relay, browser, wait_until, tmp_path):
    relay = start_relay()
    http_url = relay.get_http_url()
    page = PeerPage(browser, f"{http_url}/v1/edges", wait_until)
    encodings = [{"rid": "low", "scaleResolutionDownBy": 2}, {"rid": "top"}]
    session = page.call_function(
        "connectPeer",
        "publisher",
        f"{http_url}/live/{STREAM}/whip",
        relay.create_token(STREAM),
        None,
        encodings,
    )
    assert "a=simulcast:recv low;top" in session["body"]

    def read_width(port, rate_kbps):
        """Read HTTP-FLV at a limited rate, decode it, and return the width of its last picture."""
        path = tmp_path / "viewer.flv"
        with socket.socket() as connection:
            # The edge then sees the reader's rate as that of a downlink.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, rate_kbps * 8)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1000)
            connection.connect(("127.0.0.1", port))
            connection.sendall(f"GET /live/{STREAM}.flv HTTP/1.0\r\n\r\n".encode())
            chunks = []
            for _ in range(300):
                chunks.append(connection.recv(rate_kbps * 125 // 50))
                time.sleep(1 / 50)
        path.write_bytes(remove_incomplete_tag(b"".join(chunks).partition(b"\r\n\r\n")[2]))
        return decode_video(path) and list_picture_widths(path)[-1]

    port = int(http_url.rpartition(":")[2])
    wait_until(lambda: read_width(port, 50_000) == 640, timeout_s=60, description="the top layer")
    wait_until(lambda: read_width(port, 450) == 320, timeout_s=60, description="the low layer")
    assert read_metrics(relay.get_http_url("admin"))["edge_rendition_switches_total"] > 0
