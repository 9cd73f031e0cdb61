"""Publishes over WHIP and plays over WHEP in Chromium, from a page of another origin."""

import json
import pathlib
import subprocess
import urllib.request

import pytest
from http_tools import count_durable_segments, read_metrics
from media_tools import FFMPEG, FlvViewer, build_decode_command, parse_checksums
from paced_publishers import FLV_HEADER_BYTES, read_tags

STREAM = "europe.show"
INBOUND_VIDEO = "inbound-rtp video"
INBOUND_AUDIO = "inbound-rtp audio"
OUTBOUND_AUDIO = "outbound-rtp audio"
OUTBOUND_VIDEO = "outbound-rtp video"


class PeerPage:
    """A page on the origin of `url` that runs webrtc_peer.js."""

    def __init__(self, browser, url, wait_until):
        self.browser = browser
        self.wait_until = wait_until
        browser.get(url)
        browser.execute_script(pathlib.Path(__file__).with_name("webrtc_peer.js").read_text())

    def call_function(self, name, *arguments):
        return self.browser.execute_script(f"return {name}(...arguments)", *arguments)

    def publish_stream(self, name, http_url, token, proxy_port=None):
        url = f"{http_url}/live/{STREAM}/whip"
        return self.call_function("connectPeer", name, url, token, proxy_port)

    def play_stream(self, name, http_url, stream=STREAM, proxy_port=None):
        url = f"{http_url}/live/{stream}/whep"
        return self.call_function("connectPeer", name, url, None, proxy_port)

    def read_statistic(self, name, entry, key):
        return self.call_function("readStatistics", name).get(entry, {}).get(key, 0)

    def wait_for_increase(self, name, entry, key, amount):
        expected_value = self.read_statistic(name, entry, key) + amount
        self.wait_until(
            lambda: self.read_statistic(name, entry, key) >= expected_value,
            description=f"{key} of {name} reaches {expected_value}",
        )


@pytest.fixture
def open_page(browser, wait_until):
    return lambda url: PeerPage(browser, url, wait_until)


def test_browser_stream_crosses_sites_and_follows_takeover(
    start_cluster, open_page, wait_until, tmp_path
):
    cluster = start_cluster("small")
    page = open_page(cluster.get_node("sin")["http_url"] + "/v1/edges")
    token = cluster.create_token(STREAM)
    viewer_node = cluster.get_node("cgk")
    viewer = page.play_stream("viewer", viewer_node["http_url"])
    flv_viewer = FlvViewer(cluster, "cgk", STREAM)
    first = page.publish_stream("first", cluster.get_node("lon")["http_url"], token)
    assert (viewer["status"], first["status"]) == (201, 201)
    page.wait_for_increase("viewer", INBOUND_VIDEO, "framesDecoded", 50)
    page.wait_for_increase("viewer", INBOUND_AUDIO, "packetsReceived", 50)
    assert "GCM" in page.read_statistic("viewer", "transport", "srtpCipher")
    assert page.read_statistic("first", OUTBOUND_VIDEO, "pliCount") > 0
    # Chromium starts at 300 kbit/s, and raises that only on valid feedback.
    wait_until(lambda: page.read_statistic("first", OUTBOUND_VIDEO, "targetBitrate") > 400_000)

    flv_viewer.read_video_frames(40)
    assert len(flv_viewer.decode_received_video(tmp_path)) == 40

    second = page.publish_stream("second", cluster.get_node("fra")["http_url"], token)
    wait_until(lambda: page.read_statistic("first", "transport", "dtlsState") == "closed")
    assert "a newer session" in page.call_function("sendRequest", first["location"], "GET")["body"]
    page.wait_for_increase("viewer", INBOUND_VIDEO, "framesDecoded", 50)

    wait_until(lambda: count_durable_segments(viewer_node, STREAM))
    replay_url = cluster.get_replay_url("cgk", STREAM)
    output = subprocess.check_output(build_decode_command(replay_url, "-t", "1"), text=True)
    assert parse_checksums(output, stream_index=0) and parse_checksums(output, stream_index=1)

    for session, site, metric in [(second, "fra", "publishers"), (viewer, "cgk", "viewers")]:
        admin_url = cluster.get_node(site)["admin_url"]
        count = read_metrics(admin_url)[f"edge_{metric}"]
        assert page.call_function("sendRequest", session["location"], "DELETE")["status"] == 200
        wait_until(lambda: read_metrics(admin_url)[f"edge_{metric}"] == count - 1)


def test_nack_repairs_loss_on_both_last_miles(start_relay, start_lossy_proxy, open_page):
    relay = start_relay()
    http_url = relay.get_http_url()
    admin_url = relay.get_http_url("admin")

    uplink_port, downlink_port = (
        start_lossy_proxy(relay.get_address("WebRTC"), delay_ms=10, loss_percent=4)
        for _ in range(2)
    )

    page = open_page(f"{http_url}/v1/edges")
    page.publish_stream("publisher", http_url, relay.create_token(STREAM), uplink_port)
    page.play_stream("viewer", http_url, proxy_port=downlink_port)
    page.wait_for_increase("viewer", INBOUND_VIDEO, "framesDecoded", 1)
    first_sent_count = page.read_statistic("publisher", OUTBOUND_VIDEO, "framesSent")
    page.wait_for_increase("viewer", INBOUND_VIDEO, "framesDecoded", 100)
    assert page.read_statistic("publisher", OUTBOUND_VIDEO, "nackCount") > 0
    assert read_metrics(admin_url)["webrtc_retransmitted_packets_total"] > 0
    # Without repair, 4% loss in each direction would leave only the frames near keyframes.
    assert page.read_statistic("publisher", OUTBOUND_VIDEO, "framesSent") < first_sent_count + 200


def test_whep_says_what_it_cannot_play(start_relay, start_process, open_page):
    relay = start_relay()
    http_url = relay.get_http_url()
    encoders = {
        "reordered": "-c:v libx264 -preset veryfast -bf 2 -x264-params b-adapt=0",
        "hevc": "-c:v libx265 -preset ultrafast -tune zerolatency -x265-params log-level=none",
        "plain": "-c:v libx264 -preset veryfast -profile:v high -bf 0",
    }
    for stream, options in encoders.items():
        start_process(
            FFMPEG
            + "-re -f lavfi -i testsrc=size=160x90:rate=25 -re -f lavfi -i sine".split()
            + f"{options} -pix_fmt yuv420p -g 25 -c:a aac -f mpegts -srt_streamid".split()
            + [f"live/{stream}?token={relay.create_token(stream)}"]
            + [f"srt://{relay.get_address('SRT')}"]
        )
    page = open_page(f"{http_url}/v1/edges")
    for stream, reason in [("reordered", "B-frames"), ("hevc", "HEVC")]:
        with urllib.request.urlopen(f"{http_url}/live/{stream}.flv", timeout=30) as response:
            response.read(1)
        refusal = page.play_stream(stream, http_url, stream)
        assert refusal["status"] == 422
        assert reason in refusal["body"]

    viewer = page.play_stream("viewer", http_url, "plain")
    page.wait_for_increase("viewer", INBOUND_VIDEO, "framesDecoded", 30)
    assert "AAC" in page.call_function("sendRequest", viewer["location"], "GET")["body"]
    assert page.publish_stream("publisher", http_url, relay.create_token("other"))["status"] == 401


@pytest.mark.parametrize("lost_packet_count", [0, 5, 50])
def test_end_of_a_broadcast_is_a_gap_of_unknown_length(
    start_relay, start_process, open_page, zephyr_binary, lost_packet_count
):
    relay = start_relay()
    http_url = relay.get_http_url()
    command = [zephyr_binary, "emulate", f"--target={relay.get_address('WebRTC')}"]
    proxy = start_process(command, stdout=subprocess.PIPE)
    port = json.loads(proxy.stdout.readline())["listen"].rpartition(":")[2]
    page = open_page(f"{http_url}/v1/edges")
    with urllib.request.urlopen(f"{http_url}/live/{STREAM}.flv", timeout=30) as viewer:
        session = page.publish_stream("publisher", http_url, relay.create_token(STREAM), port)
        page.wait_for_increase("publisher", OUTBOUND_VIDEO, "framesSent", 25)
        if lost_packet_count:
            proxy.kill()
            page.wait_for_increase("publisher", OUTBOUND_AUDIO, "packetsSent", lost_packet_count)
        assert page.call_function("sendRequest", session["location"], "DELETE")["status"] == 200
        viewer.read(FLV_HEADER_BYTES)
        gaps = [tag.body for tag in read_tags(viewer) if b"onGap" in tag.body]
    assert [b"first" in body for body in gaps].count(False) == 1, gaps
