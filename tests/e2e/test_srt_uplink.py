"""An SRT publisher loses no frames at a close, and few on a phone's uplink."""

import collections
import concurrent.futures
import contextlib
import select
import signal
import socket
import subprocess
import threading
import time
import urllib.request

import pytest
from media_tools import FFMPEG, FRAME_RATE, encode_file
from paced_publishers import (
    AUDIO,
    FLV_HEADER_BYTES,
    VIDEO,
    SrtPublisher,
    list_frame_times_ms,
    load_tags,
    read_tags,
)
from restartable_deployment import deployment, ports  # noqa: F401

STREAM = "europe.show"
# The site "far" has a round trip of 440 ms to every other one, and so to any quorum.
DISTANT_QUORUM_SCENARIO = (
    'name = "distant"\nseed = 1\nduration_s = 10\n'
    + "".join(
        f'[[sites]]\nname = "{name}"\nregion = "europe"\nlatitude = 0.0\nlongitude = 0.0\n'
        for name in ("a", "b", "far")
    )
    + "".join(
        f'[[links]]\nsites = ["a", "{name}"]\ndelay_ms = {delay_ms}\ncapacity_mbps = 400\n'
        for name, delay_ms in (("b", 5.0), ("far", 220.0))
    )
)


def encode_clip(path, duration_s, options=""):
    return encode_file(
        path,
        f"-f lavfi -i testsrc2=size=320x180:rate={FRAME_RATE} -f lavfi -i sine -t {duration_s}"
        f" -c:v libx264 -preset ultrafast -g {2 * FRAME_RATE} -c:a aac {options}",
    )


def count_frames(path):
    tags = load_tags(path)
    return [len(list_frame_times_ms(tags, kind)) for kind in (VIDEO, AUDIO)]


@pytest.mark.parametrize("latency_ms", [None, 1500])
def test_close_loses_no_frame(start_cluster, start_process, wait_until, tmp_path, latency_ms):
    clip = encode_clip(tmp_path / "clip.flv", 3)
    stream = encode_file(tmp_path / "clip.ts", f"-i {clip} -c copy")
    cluster = start_cluster("small", *["--set", f"srt.latency_ms={latency_ms}"] * bool(latency_ms))
    node = cluster.get_node("lon")
    arguments = ["--edge", node["native_address"], STREAM, "-o"]
    watcher = start_process([cluster.binary, "watch", *arguments, tmp_path / "live.flv"])
    stream_id = f"live/{STREAM}?token={cluster.create_token(STREAM)}"
    with SrtPublisher(node["srt_url"].removeprefix("srt://"), stream_id) as publisher:
        publisher.send_stream(stream.read_bytes(), 3)
    assert watcher.wait(timeout=30) == 0
    source_tags, live_tags = load_tags(clip), load_tags(tmp_path / "live.flv")
    for kind in (VIDEO, AUDIO):
        source, live = (
            [tag.body for tag in tags if tag.kind == kind and tag.is_frame()][-20:]
            for tags in (source_tags, live_tags)
        )
        assert live == source

    def is_recorded_whole():
        path = tmp_path / "replay.flv"
        result = subprocess.run([cluster.binary, "replay", *arguments, path], timeout=30)
        return result.returncode == 0 and count_frames(path) == count_frames(clip)

    wait_until(is_recorded_whole, timeout_s=15, description="every frame is recorded")


def test_cut_audio_packet_keeps_its_complete_frames(start_relay, wait_until, tmp_path):
    # The muxer packs several frames into each PES packet; the last transport packet is not sent.
    clip = encode_file(tmp_path / "clip.flv", "-f lavfi -i sine -t 2 -c:a aac")
    stream = encode_file(tmp_path / "clip.ts", f"-i {clip} -c copy")
    relay = start_relay("auth.anonymous_replay=true")
    wait_until(lambda: "has recovered" in relay.read_log(), description="the relay accepts claims")
    stream_id = f"live/{STREAM}?token={relay.create_token(STREAM)}"
    with SrtPublisher(relay.get_address("SRT"), stream_id) as publisher:
        publisher.send_stream(stream.read_bytes()[:-188], 2)
    path = tmp_path / "replay.flv"
    command = [relay.binary, "replay", "--edge", relay.get_address("native"), STREAM, "-o", path]

    def is_recorded_to_the_cut():
        result = subprocess.run(command, timeout=30)
        return result.returncode == 0 and count_frames(path)[1] >= count_frames(clip)[1] - 2

    wait_until(is_recorded_to_the_cut, timeout_s=15, description="the complete frames are recorded")


def wait_for_recording(wait_until, binary, edge, clip, path):
    command = [binary, "replay", "--edge", edge, STREAM, "-o", path]

    def is_recorded_whole():
        result = subprocess.run(command, timeout=30)
        return result.returncode == 0 and count_frames(path) == count_frames(clip)

    wait_until(is_recorded_whole, timeout_s=15, description="every frame is recorded")


def test_file_that_is_sent_at_once_is_recorded(start_relay, wait_until, tmp_path):
    clip = encode_clip(tmp_path / "clip.flv", 2)
    stream = encode_file(tmp_path / "clip.ts", f"-i {clip} -c copy")
    relay = start_relay("auth.anonymous_replay=true", "srt.latency_ms=2000")
    wait_until(lambda: "has recovered" in relay.read_log(), description="the relay accepts claims")
    stream_id = f"live/{STREAM}?token={relay.create_token(STREAM)}"
    with SrtPublisher(relay.get_address("SRT"), stream_id) as publisher:
        publisher.send_stream(stream.read_bytes(), 0)
        # As long as ffmpeg lingers.
        time.sleep(1)
    path = tmp_path / "replay.flv"
    wait_for_recording(wait_until, relay.binary, relay.get_address("native"), clip, path)


# The second outage outlasts libsrt's connection timeout of 3 s.
@pytest.mark.parametrize("outage_s", [2, 4])
@pytest.mark.parametrize("uptime_s", [0, 1])
def test_caller_that_connects_without_a_quorum_is_recorded_once_it_returns(
    dedicated_cores, deployment, wait_until, tmp_path, outage_s, uptime_s  # noqa: F811
):
    clip = encode_clip(tmp_path / "clip.flv", 1)
    stream = encode_file(tmp_path / "clip.ts", f"-i {clip} -c copy")
    deployment.write_topology({"europe": ["a", "b", "c"]})
    deployment.start_relays(settings=["auth.anonymous_replay=true"])
    stream_id = f"live/{STREAM}?token={deployment.create_token(STREAM, 'publish').decode()}"

    def send_signal(number):
        for site in "bc":
            deployment.processes[site].send_signal(number)

    # A registrar rules out other publishers only for the time since its boot, less 5%.
    time.sleep(uptime_s)
    send_signal(signal.SIGSTOP)
    resumption = threading.Timer(outage_s, send_signal, [signal.SIGCONT])
    resumption.start()
    # The caller sends the whole file and closes as soon as it is connected.
    with SrtPublisher(deployment.get_address("a", ports.RTMP_PORT), stream_id) as publisher:
        publisher.send_stream(stream.read_bytes(), 0)
    resumption.join()
    path, edge = tmp_path / "replay.flv", deployment.get_address("a", ports.NATIVE_PORT)
    try:
        wait_for_recording(wait_until, deployment.binary, edge, clip, path)
    except AssertionError:
        if uptime_s == 0 and "kept as the recovered recording" in deployment.read_log("a"):
            pytest.xfail("known issue: the outage began just after the registrars' boot")
        raise


@contextlib.contextmanager
def delay_uplink(address, start_s, delay_s):
    """Yield the address of a proxy that delays the caller's packets by delay_s from start_s on."""
    host, _, port = address.rpartition(":")
    has_stopped = threading.Event()

    def forward_packets(proxy, upstream):
        queue, start_time = collections.deque(), time.monotonic() + start_s
        while not has_stopped.is_set():
            sources = select.select([proxy, upstream], [], [], 0.002)[0]
            now = time.monotonic()
            if proxy in sources:
                packet, caller = proxy.recvfrom(2000)
                queue.append((now + delay_s if now >= start_time else now, packet))
            if upstream in sources:
                proxy.sendto(upstream.recv(2000), caller)
            while queue and queue[0][0] <= now:
                upstream.send(queue.popleft()[1])

    with (
        socket.socket(type=socket.SOCK_DGRAM) as proxy,
        socket.socket(type=socket.SOCK_DGRAM) as upstream,
    ):
        proxy.bind(("127.0.0.1", 0))
        upstream.connect((host, int(port)))
        thread = threading.Thread(target=forward_packets, args=(proxy, upstream))
        thread.start()
        try:
            yield f"127.0.0.1:{proxy.getsockname()[1]}"
        finally:
            has_stopped.set()
            thread.join()


def test_frames_are_played_after_the_uplink_becomes_longer(
    dedicated_cores, start_relay, wait_until, tmp_path
):
    clip = encode_clip(tmp_path / "clip.flv", 10)
    stream = encode_file(tmp_path / "clip.ts", f"-i {clip} -c copy")
    relay = start_relay()
    wait_until(lambda: "has recovered" in relay.read_log(), description="the relay accepts claims")
    stream_id = f"live/{STREAM}?token={relay.create_token(STREAM)}"
    with (
        urllib.request.urlopen(f"{relay.get_http_url()}/live/{STREAM}.flv", timeout=30) as viewer,
        delay_uplink(relay.get_address("SRT"), start_s=1.5, delay_s=1.2) as address,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        def read_video_times_ms():
            viewer.read(FLV_HEADER_BYTES)
            tags = (tag for tag in read_tags(viewer) if not close_event.is_set())
            return list_frame_times_ms(tags, VIDEO)

        close_event = threading.Event()
        reader = executor.submit(read_video_times_ms)
        with SrtPublisher(address, stream_id) as publisher:
            publisher.send_stream(stream.read_bytes(), 10)
            close_event.set()
        times_ms = reader.result()
    assert sum(3000 <= time_ms - times_ms[0] < 7000 for time_ms in times_ms) >= 2 * FRAME_RATE


def test_first_keyframe_outlasts_claim_at_distant_quorum(start_cluster, tmp_path):
    scenario = tmp_path / "distant.toml"
    scenario.write_text(DISTANT_QUORUM_SCENARIO)
    cluster = start_cluster(scenario)
    clip = encode_clip(tmp_path / "clip.flv", 3)
    stream = encode_file(tmp_path / "clip.ts", f"-i {clip} -c copy")
    node = cluster.get_node("far")
    stream_id = f"live/{STREAM}?token={cluster.create_token(STREAM)}"
    with urllib.request.urlopen(f"{node['http_url']}/live/{STREAM}.flv", timeout=30) as viewer:
        with SrtPublisher(node["srt_url"].removeprefix("srt://"), stream_id) as publisher:
            publisher.send_stream(stream.read_bytes(), 3)
        viewer.read(FLV_HEADER_BYTES)
        live_tag, source_tag = (
            next(tag for tag in tags if tag.kind == VIDEO and tag.is_frame())
            for tags in (read_tags(viewer), load_tags(clip))
        )
    assert live_tag.body[-100:] == source_tag.body[-100:]


def test_default_latency_repairs_loss_on_phone_uplink(
    start_relay, start_lossy_proxy, start_process, tmp_path
):
    clip = encode_clip(tmp_path / "clip.flv", 10, "-b:v 1M")
    relay = start_relay()
    port = start_lossy_proxy(relay.get_address("SRT"), delay_ms=50, loss_percent=2)
    output = tmp_path / "live.flv"
    edge = relay.get_address("native")
    start_process([relay.binary, "watch", "--edge", edge, STREAM, "-o", output])
    subprocess.check_call(
        FFMPEG
        + ["-re", "-i", clip, "-c", "copy", "-f", "mpegts", "-srt_streamid"]
        + [f"live/{STREAM}?token={relay.create_token(STREAM)}", f"srt://127.0.0.1:{port}"],
        timeout=60,
    )
    times_ms = list_frame_times_ms(load_tags(output), VIDEO)
    missing_count = (times_ms[-1] - times_ms[0]) * FRAME_RATE // 1000 + 1 - len(times_ms)
    # One unrepaired packet costs up to a group of pictures.
    assert len(times_ms) >= 6 * FRAME_RATE and missing_count <= 2 * FRAME_RATE
