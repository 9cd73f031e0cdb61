"""Encodes real media, lets a test edit its packets, and publishes them over RTMP unchanged."""

import dataclasses
import json
import socket
import struct
import subprocess
import time
import urllib.parse

from http_tools import read_metrics
from media_tools import encode_file

FRAME_RATE = 25
H264 = "libx264 -preset ultrafast -bf 2 -sc_threshold 0"
CHUNK_BYTES = 1 << 23


@dataclasses.dataclass(frozen=True)
class Packet:
    track: str
    codec: str
    record: bytes
    decode_time_s: float
    presentation_time_s: float
    is_keyframe: bool
    payload: bytes


def probe_media(source, *options):
    command = ["ffprobe", "-v", "error", "-of", "json", *options, source]
    return json.loads(subprocess.check_output(command, timeout=120))


def encode_packets(path, duration_s, video=H264, audio="aac", size="160x90", options=""):
    """Return packets from decode time 0, with a keyframe every 2 s; path is an MP4 file."""
    encode_file(
        path,
        f"-f lavfi -i testsrc2=size={size}:rate={FRAME_RATE}:d={duration_s}"
        f" -f lavfi -i sine=sample_rate=48000:d={duration_s} -pix_fmt yuv420p -c:v {video}"
        f" -g {2 * FRAME_RATE} -c:a {audio} -fps_mode passthrough -y {options}",
    )
    streams = probe_media(path, "-show_streams", "-show_data")["streams"]
    rows = probe_media(path, "-show_packets")["packets"]
    content = path.read_bytes()
    origin_s = min(float(row["dts_time"]) for row in rows)
    packets = []
    for row in rows:
        stream = streams[row["stream_index"]]
        record = "".join(line[10:49] for line in stream.get("extradata", "").splitlines())
        start = int(row["pos"])
        end = start + int(row["size"])
        times = [float(row[key]) - origin_s for key in ("dts_time", "pts_time")]
        codec = stream["codec_type"], stream["codec_name"], bytes.fromhex(record)
        packets.append(Packet(*codec, *times, row["flags"][0] == "K", content[start:end]))
    return sorted(packets, key=lambda packet: packet.decode_time_s)


def remove_packets(packets, track, start_s, end_s):
    """Also removes the video up to the next keyframe, which would not decode."""
    result, is_removing = [], False
    for packet in packets:
        if packet.track == track:
            is_inside = start_s - 0.001 <= packet.decode_time_s < end_s - 0.001
            is_removing = is_inside or (is_removing and not packet.is_keyframe)
        if packet.track != track or not is_removing:
            result.append(packet)
    return result


def shift_packets(packets, offset_s, start_s=0):
    """Move the packets from decode time start_s on."""
    return [
        packet
        if packet.decode_time_s < start_s - 0.001
        else dataclasses.replace(
            packet,
            decode_time_s=packet.decode_time_s + offset_s,
            presentation_time_s=packet.presentation_time_s + offset_s,
        )
        for packet in packets
    ]


def encode_tag_body(packet, is_record):
    content = packet.record if is_record else packet.payload
    offset_ms = round(1000 * (packet.presentation_time_s - packet.decode_time_s))
    offset = (0 if is_record else offset_ms).to_bytes(3, "big", signed=True)
    frame_type, packet_type = 0x10 if packet.is_keyframe else 0x20, int(not is_record)
    headers = {
        "h264": bytes([frame_type | 7, packet_type]) + offset,
        "hevc": bytes([0x80 | frame_type | packet_type]) + b"hvc1" + offset * packet_type,
        "av1": bytes([0x80 | frame_type | packet_type]) + b"av01",
        "aac": bytes([0xAF, packet_type]),
        "opus": bytes([0x90 | packet_type]) + b"Opus",
        "mp3": b"\x2f",
    }
    return headers[packet.codec] + content


def encode_amf_string(text):
    return struct.pack(">BH", 2, len(text.encode())) + text.encode()


class ScriptedPublisher:
    """An RTMP publisher that ends its broadcast when its context ends."""

    def __init__(self, cluster, site, stream):
        self.admin_url = cluster.get_node(site)["admin_url"]
        self.claim_count = self.count_claims()
        url = cluster.create_publish_url(site, stream)
        address = urllib.parse.urlsplit(url)
        self.socket = socket.create_connection((address.hostname, address.port), timeout=30)
        self.records = {}
        self.socket.sendall(b"\x03" + bytes(2 * 1536))
        self.send_message(1, CHUNK_BYTES.to_bytes(4, "big"))
        self.send_command("connect", b"\x03\0\x03app" + encode_amf_string("live") + b"\0\0\x09")
        self.send_command("publish", b"\x05" + encode_amf_string(url.rpartition("/")[2]))
        received = b""
        while b"NetStream.Publish.Start" not in received:
            received += (data := self.socket.recv(65536))
            assert data, f"the edge refused the publisher: {received[-200:]}"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.socket:
            deadline = time.monotonic() + 30
            while self.count_claims() == self.claim_count:
                assert time.monotonic() < deadline, "the edge's claim was not accepted"
                time.sleep(0.05)
            self.send_command("deleteStream", b"\x05" + struct.pack(">Bd", 0, 1))
            self.socket.shutdown(socket.SHUT_WR)
            while self.socket.recv(65536):
                pass

    def count_claims(self):
        return read_metrics(self.admin_url)["session_accepted_claims_total"]

    def send_message(self, message_type, body, time_ms=0):
        header = b"\x03" + time_ms.to_bytes(3, "big") + len(body).to_bytes(3, "big")
        self.socket.sendall(header + bytes([message_type, 1, 0, 0, 0]) + body)

    def send_command(self, name, arguments):
        self.send_message(20, encode_amf_string(name) + struct.pack(">Bd", 0, 0) + arguments)

    def send_packets(self, packets):
        """Send much faster than real time, with each record before its first packet."""
        for packet in packets:
            message_type = 9 if packet.track == "video" else 8
            time_ms = round(1000 * packet.decode_time_s)
            if packet.record and self.records.get(packet.track) != packet.record:
                self.records[packet.track] = packet.record
                self.send_message(message_type, encode_tag_body(packet, True), time_ms)
            self.send_message(message_type, encode_tag_body(packet, False), time_ms)
            time.sleep(0.0005)
