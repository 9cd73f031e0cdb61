"""The backlog that a pause of the edge leaves at an RTMP publisher is not played late."""

import concurrent.futures
import signal
import socket
import time
import urllib.request

from media_tools import FRAME_RATE, encode_file
from paced_publishers import FLV_HEADER_BYTES, VIDEO, RtmpPublisher, load_tags, read_tags

SEGMENT_BYTES = 1448
# The uplink's rate, relative to that of the media.
UPLINK_SPEED = 1.08


def wait_for_time(target_time):
    time.sleep(max(target_time - time.monotonic(), 0))


def send_full_segments(publisher, tags):
    """Send `tags` as TCP sends a backlog: each segment ends wherever its size is reached."""
    start_time, unsent_bytes = time.monotonic(), b""
    for tag in tags:
        wait_for_time(start_time + (tag.time_ms - tags[0].time_ms) / 1000 / UPLINK_SPEED)
        unsent_bytes += tag.encode_rtmp_chunk()
        size = len(unsent_bytes) // SEGMENT_BYTES * SEGMENT_BYTES
        publisher.socket.sendall(unsent_bytes[:size])
        unsent_bytes = unsent_bytes[size:]
    publisher.socket.sendall(unsent_bytes)


def test_backlog_of_nearly_full_uplink_is_not_played(dedicated_cores, start_relay, tmp_path):
    options = f"-f lavfi -i testsrc2=s=320x180:r={FRAME_RATE} -t 8 -c:v libx264 -g 10 -bf 0"
    tags = load_tags(encode_file(tmp_path / "source.flv", options))
    relay = start_relay()
    url = f"rtmp://{relay.get_address('RTMP')}/live/show?token={relay.create_token('show')}"

    def select_tags(start_ms, end_ms):
        return [tag for tag in tags if tag.kind == VIDEO and start_ms <= tag.time_ms < end_ms]

    def read_times_ms(viewer):
        viewer.read(FLV_HEADER_BYTES)
        for tag in read_tags(viewer):
            if b"onBroadcastEnd" in tag.body:
                return
            if tag.is_frame():
                yield tag.time_ms

    with (
        urllib.request.urlopen(f"{relay.get_http_url()}/live/show.flv", timeout=30) as viewer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        times_ms = executor.submit(list, read_times_ms(viewer))
        with RtmpPublisher(url) as publisher:
            publisher.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_time = time.monotonic()
            publisher.send_tags(select_tags(0, 1000))
            relay.process.send_signal(signal.SIGSTOP)
            # These fill the receive window.
            publisher.send_tags(select_tags(1000, 1100))
            wait_for_time(start_time + 2.2)
            relay.process.send_signal(signal.SIGCONT)
            # The frames are 1.1 s late at first, and 0.8 s at the end.
            send_full_segments(publisher, select_tags(1100, 5000))
            # The encoder skips to the present.
            wait_for_time(start_time + 6)
            publisher.send_tags(select_tags(6000, 8000))
        assert [time_ms for time_ms in times_ms.result() if 1000 <= time_ms < 5000] == []
        assert sum(time_ms >= 6000 for time_ms in times_ms.result()) >= FRAME_RATE
