"""SIGTERM and SIGINT record every watched frame, and report the sessions that they end."""

import http.client
import signal
import socket
import subprocess
import urllib.request

import pytest
from http_tools import count_durable_segments, fetch_url
from media_tools import FFMPEG, encode_file
from replay_tools import count_stored_segments
from site_deployment import SiteDeployment, find_free_backbone_address, format_topology
from test_webrtc import STREAM, PeerPage
from webhook_receiver import WebhookReceiver

pytest_plugins = ["relay_launcher"]

REGIONS = {"sin": "asia", "fra": "europe", "lon": "europe"}
INGEST_SITE = "sin"


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    """With a keyframe interval of 5 s, the first segment is still open at the stop."""
    return encode_file(
        tmp_path_factory.mktemp("shutdown") / "clip.flv",
        "-f lavfi -i testsrc2=size=160x90:rate=25 -t 60 -c:v libx264 -preset ultrafast -g 125",
    )


@pytest.fixture
def receiver():
    with WebhookReceiver() as instance:
        yield instance


@pytest.fixture
def start_sites(launcher, receiver, tmp_path):
    """start_sites(*settings) starts three sites, and gives the settings to the ingest site."""

    def start(*settings):
        deployment = SiteDeployment(launcher, tmp_path)
        sites = {name: (region, [find_free_backbone_address()]) for name, region in REGIONS.items()}
        links = [("sin", "fra"), ("sin", "lon"), ("fra", "lon")]
        deployment.write_topology(format_topology(sites, links))
        webhook = [f"webhook.url={receiver.url}", f"webhook.secret_file={tmp_path}/token.key"]
        deployment.start_node(INGEST_SITE, "node.drain_timeout_s=0.5", *webhook, *settings)
        for site in ("fra", "lon"):
            deployment.start_node(site)
        deployment.wait_until_connected()
        return deployment

    return start


@pytest.fixture
def start_publisher(request, start_process, wait_until, clip):
    def start(relay, protocol):
        token = relay.create_token(STREAM)
        command = FFMPEG + ["-re", "-i", clip, "-c", "copy"]
        if protocol == "rtmp":
            start_process(command + ["-f", "flv", relay.create_publish_url(STREAM)])
        elif protocol == "srt":
            stream_id = f"#!::r=live/{STREAM},m=publish,token={token}"
            url = f"srt://{relay.get_address('SRT')}"
            start_process(command + ["-f", "mpegts", "-srt_streamid", stream_id, url])
        else:
            http_url = relay.get_http_url()
            page = PeerPage(request.getfixturevalue("browser"), f"{http_url}/v1/edges", wait_until)
            assert page.publish_stream("publisher", http_url, token)["status"] == 201

    return start


class FlvRecorder:
    """An HTTP-FLV viewer that keeps its bytes."""

    def __init__(self, relay):
        url = f"{relay.get_http_url()}/live/{STREAM}.flv"
        self.response = urllib.request.urlopen(url, timeout=30)
        self.data = b""

    def read_bytes(self, size):
        self.data += self.response.read(size)

    def read_remainder(self):
        while chunk := self.read_chunk():
            self.data += chunk

    def read_chunk(self):
        try:
            return self.response.read1()
        except (OSError, http.client.IncompleteRead):
            return b""


def count_video_frames(source, data=None):
    command = "ffprobe -v error -select_streams v -count_packets -of csv=p=0".split()
    command += ["-show_entries", "stream=nb_read_packets", source]
    return int(subprocess.check_output(command, input=data).split()[0].rstrip(b","))


def create_replay_url(relay):
    token = relay.create_token(STREAM, "replay")
    return f"{relay.get_http_url()}/replay/{STREAM}/index.m3u8?token={token}"


def watch_until_stopped(relay, start_publisher, protocol, send_signals):
    """Return the number of video frames that a viewer at the stopped relay received."""
    viewer = FlvRecorder(relay)
    start_publisher(relay, protocol)
    viewer.read_bytes(20_000)
    send_signals()
    viewer.read_remainder()
    assert relay.process.wait(timeout=60) == 0
    return count_video_frames("-", viewer.data)


@pytest.mark.parametrize(
    "protocol, signals",
    [
        ("rtmp", [signal.SIGTERM]),
        ("srt", [signal.SIGINT]),
        ("whip", [signal.SIGTERM]),
        ("rtmp", [signal.SIGINT, signal.SIGTERM]),
    ],
)
def test_stop_records_and_reports_the_open_segment(
    start_sites, start_publisher, receiver, wait_until, protocol, signals
):
    deployment = start_sites()
    relay = deployment.relays[INGEST_SITE]

    def send_signals():
        wait_until(lambda: receiver.list_events("session.started"))
        receiver.failure_count = 1
        for number in signals:
            relay.process.send_signal(number)

    watched_count = watch_until_stopped(relay, start_publisher, protocol, send_signals)
    assert [event["stream"] for event in receiver.list_events("session.disconnected")] == [STREAM]
    acknowledged_count = len(receiver.list_events("segment.acknowledged"))
    url = create_replay_url(deployment.relays["lon"])
    playlist = wait_until(lambda: (reply := fetch_url(url))[0] == 200 and reply[1])
    assert count_stored_segments(playlist.decode()) == acknowledged_count
    assert count_video_frames(url) >= watched_count > 0


def test_stop_of_every_site_keeps_the_open_segment(start_sites, start_publisher, wait_until):
    """The ingest node stops last, so it reaches no store, and its webhook receiver is silent."""
    with socket.create_server(("127.0.0.1", 0)) as silent_receiver:
        deployment = start_sites(f"webhook.url=http://127.0.0.1:{silent_receiver.getsockname()[1]}")
        relay = deployment.relays[INGEST_SITE]

        def send_signals():
            for site in REGIONS:
                deployment.relays[site].process.terminate()

        watched_count = watch_until_stopped(relay, start_publisher, "rtmp", send_signals)
    for site in REGIONS:
        deployment.stop_node(site)
        deployment.start_node(site)
    deployment.wait_until_connected()
    node = {"admin_url": deployment.relays["lon"].get_http_url("admin")}
    wait_until(lambda: count_durable_segments(node, STREAM))
    assert count_video_frames(create_replay_url(deployment.relays["lon"])) >= watched_count > 0
