"""Timed metadata from RTMP publishers and the control API, to viewers and replays."""

import base64
import itertools
import json
import re
import statistics
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from control_client import ControlClient
from http_tools import count_durable_segments, fetch_url, read_metrics
from media_tools import FFMPEG, FRAME_RATE, FlvViewer, decode_track, encode_clip
from scripted_broadcast import H264, ScriptedPublisher, encode_amf_string, encode_packets

STREAM = "europe.show"
TARGET = f"/v1/streams/{STREAM}/metadata"
EMPTY_ITEM = {"name": "gift", "data": ""}
QUORUM_ERROR = 'no quorum of the registrars of region "europe" answered'
VIDEO_ENCODERS = {
    "h264": H264,
    "hevc": "libx265 -preset ultrafast -x265-params log-level=none:open-gop=0:pools=1",
    "av1": "libaom-av1 -usage realtime -cpu-used 8 -threads 1",
}
# Collects the items of a viewer in `window.items`.
START_VIEWER_SCRIPT = """
const [stream, usesPlayer, done] = arguments;
import("/web/zephyr.js").then(({ MetadataReader, Viewer, WebSocketPlayer }) => {
  window.items = [];
  const onMetadata = ({ name, text }) => window.items.push([name, text]);
  const options = { edgeUrls: [location.origin], stream, onFrame: () => (window.hasFrame = true) };
  const reader = new MetadataReader();
  window.viewer = usesPlayer
    ? new WebSocketPlayer(document.createElement("canvas"), { ...options, onMetadata })
    : new Viewer({ ...options, onFrame: (frame) => reader.readFrame(frame).forEach(onMetadata) });
  done();
});
"""


def encode_data_message(name, text):
    number = b"\0\x04time" + struct.pack(">Bd", 0, 1.5)
    properties = b"\0\x04text" + encode_amf_string(text) + number
    return encode_amf_string(name) + b"\x03" + properties + b"\0\0\x09"


def parse_recorded_items(content):
    """Return the data of the items in a container, by their numbers."""
    lines = re.findall(rb"zephyr\.metadata1\d+ (\d+) \d+ \S+ ([\w+/=]*)", content)
    return {int(number): base64.b64decode(data).decode() for number, data in lines}


def wait_for_registrar_quorum(client, wait_until):
    """A node is healthy with a quorum of any cell, which need not be the cell of STREAM."""

    def has_quorum():
        status, reply = client.send_request("POST", TARGET, EMPTY_ITEM)
        assert status == 409 or (status, reply["error"]) == (503, QUORUM_ERROR), reply
        return status == 409

    wait_until(has_quorum, timeout_s=2, description="a registrar quorum of region europe")


def count_viewers(node):
    return read_metrics(node["admin_url"])["edge_viewers"]


@pytest.mark.parametrize("codec", VIDEO_ENCODERS)
def test_data_messages_reach_viewers_and_leave_the_pictures_unchanged(
    start_cluster, browser, wait_until, tmp_path, codec
):
    packets = encode_packets(tmp_path / "clip.mp4", 3, VIDEO_ENCODERS[codec])
    cluster = start_cluster("small")
    edge = cluster.get_node("lon")
    browser.get(edge["http_url"])
    messages = [("onTextData", "caption \u00e4"), ("onCuePoint", "quiz")]
    with ThreadPoolExecutor() as executor:
        download = executor.submit(fetch_url, f"{edge['http_url']}/live/{STREAM}.flv?affinity=0")
        browser.execute_async_script(START_VIEWER_SCRIPT, STREAM, False)
        wait_until(lambda: sum(map(count_viewers, cluster.list_nodes())) >= 2, timeout_s=10)
        with ScriptedPublisher(cluster, "lon", STREAM) as publisher:
            publisher.send_packets([packet for packet in packets if packet.decode_time_s < 1])
            for name, text in messages:
                publisher.send_message(18, encode_data_message(name, text), 1000)
            publisher.send_packets([packet for packet in packets if packet.decode_time_s >= 1])
        content = download.result()[1]

    assert [content.count(encode_data_message(*message)) for message in messages] == [1, 1]
    items = [(name, json.loads(text)) for name, text in browser.execute_script("return items")]
    assert items == [(name, {"text": text, "time": 1.5}) for name, text in messages]
    wait_until(lambda: count_durable_segments(edge, STREAM) > 1)
    replay_url = cluster.get_replay_url("lon", STREAM)
    assert decode_track(replay_url, "v") == decode_track(tmp_path / "clip.mp4", "v")


@pytest.mark.parametrize("protocol", ["rtmp", "native"])
def test_posted_items_reach_viewers_and_the_replay_once(
    start_cluster, start_process, browser, wait_until, tmp_path, protocol
):
    clip = encode_clip(tmp_path / "clip.flv", "testsrc2", "160x90", duration_s=60)
    cluster = start_cluster("small")
    client = ControlClient(cluster.get_node("cgk")["admin_url"])
    wait_for_registrar_quorum(client, wait_until)
    assert client.send_request("POST", TARGET, EMPTY_ITEM)[0] == 409
    for field, value in (("name", "a b"), ("data", "\u00e4" * 2049)):
        status, reply = client.send_request("POST", TARGET, {"name": "a", "data": "", field: value})
        assert (status, reply["field"]) == (400, field)

    browser.get(cluster.get_node("sin")["http_url"])
    browser.execute_async_script(START_VIEWER_SCRIPT, STREAM, True)
    commands = {
        "rtmp": [*FFMPEG, "-re", "-i", clip, "-c", "copy", "-f", "flv"]
        + [cluster.create_publish_url("lon", STREAM)],
        "native": [cluster.binary, "publish", STREAM, clip, "--token", cluster.create_token(STREAM)]
        + ["--edge", cluster.get_node("lon")["native_address"]],
    }
    publisher = start_process(commands[protocol])
    viewer = FlvViewer(cluster, "fra", STREAM)
    viewer.read_video_frames(1)
    wait_until(lambda: browser.execute_script("return window.hasFrame"))

    texts = ["first", "", "\u00e4" * 2048, "last"]
    for index, text in enumerate(texts):
        for _ in range(2):
            client.call_operation("POST", TARGET, name="gift", data=text, id=str(index))
    expected_items = [["gift", text] for text in texts]
    wait_until(lambda: browser.execute_script("return items") == expected_items)
    while encode_amf_string("last") not in viewer.data:
        viewer.read_tag()
    viewer.read_video_frames(3 * FRAME_RATE)
    assert viewer.data.count(b"onTimedMetadata") == len(texts)
    assert browser.execute_script("return items") == expected_items

    def read_replay_items():
        command = [*FFMPEG, "-i", cluster.get_replay_url("cgk", STREAM), "-c", "copy", "-f", "h264"]
        return parse_recorded_items(subprocess.run([*command, "-"], capture_output=True).stdout)

    with ThreadPoolExecutor(60) as executor:
        body = {"name": "like", "data": "", "id": "0"}
        replies = executor.map(lambda _: client.send_request("POST", TARGET, body), range(200))
        assert {status for status, _ in replies} == {200, 429}
    publisher.terminate()
    wait_until(lambda: read_replay_items() == dict(enumerate(texts, start=1)))


def test_cut_off_registrar_does_not_deny_a_stream(start_cluster, wait_until):
    cluster = start_cluster("small")
    client = ControlClient(cluster.get_node("sin")["admin_url"])
    wait_for_registrar_quorum(client, wait_until)
    assert client.send_request("POST", TARGET, EMPTY_ITEM)[0] == 409
    cluster.apply_fault(type="partition", sides=[["sin"], ["cgk", "fra", "lon"]])
    wait_until(lambda: read_metrics(cluster.get_node("sin")["admin_url"])["session_isolated"])
    assert client.send_request("POST", TARGET, EMPTY_ITEM)[0] == 503


def test_items_arrive_once_and_in_order_through_faults(
    start_cluster, start_process, wait_until, dedicated_cores, tmp_path
):
    """The video gap is below the 4 s that keyframes repeat. `pytest -s` shows the delays."""
    clip = encode_clip(tmp_path / "clip.flv", "testsrc2", "160x90", duration_s=90)
    cluster = start_cluster("small")
    url = cluster.create_publish_url("lon", STREAM)
    start_process([*FFMPEG, "-re", "-i", clip, "-c", "copy", "-f", "flv", url])
    viewer = FlvViewer(cluster, "sin", STREAM)
    viewer.read_video_frames(1)
    client = ControlClient(cluster.get_node("lon")["admin_url"])
    faults = {
        40: {"type": "fail_link", "sites": ["sin", "lon"]},
        80: {"type": "partition", "sides": [["sin"], ["cgk", "fra", "lon"]]},
        88: {"type": "heal", "sides": [["sin"], ["cgk", "fra", "lon"]]},
        140: {"type": "kill_site", "site": "cgk"},
    }
    item_count, send_times, arrivals = 180, [], []

    def read_items():
        while not arrivals or arrivals[-1][0] < item_count - 1:
            offset = len(viewer.data)
            viewer.read_tag()
            if match := re.search(rb"onTimedMetadata.*item-(\d+)", viewer.data[offset:], re.DOTALL):
                arrivals.append((int(match[1]), time.monotonic()))

    with ThreadPoolExecutor() as executor:
        reader = executor.submit(read_items)
        for index in range(item_count):
            if index in faults:
                cluster.apply_fault(**faults[index])
            send_times.append(time.monotonic())
            body = {"name": "gift", "data": f"item-{index}", "id": str(index)}
            wait_until(lambda: client.send_request("POST", TARGET, body)[0] == 200)
            time.sleep(0.1)
        reader.result()

    assert [index for index, _ in arrivals] == list(range(item_count))
    assert b"onGap" in viewer.data
    delays = [arrival_time - send_times[index] for index, arrival_time in arrivals]
    for first, end in itertools.pairwise([0, *faults, item_count]):
        part = delays[first:end]
        print(f"items from {first}: median {statistics.median(part):.3f} s, max {max(part):.3f} s")
