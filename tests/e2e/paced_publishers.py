"""Publishes FLV tags over RTMP and MPEG-TS over SRT in real time, with unchanged timestamps."""

import ctypes
import dataclasses
import socket
import struct
import threading
import time
import urllib.parse

AUDIO, VIDEO, SCRIPT = 8, 9, 18
SET_CHUNK_SIZE, USER_CONTROL, COMMAND = 1, 4, 20
PING_REQUEST, PING_RESPONSE = b"\x04\0\0\0\0\0\x06", b"\0\x07"
FLV_HEADER_BYTES, TAG_HEADER_BYTES = 13, 11
SRTO_FC, SRTO_RCVBUF, SRTO_LATENCY, SRTO_STREAMID, SRTO_PACKETFILTER = 4, 6, 23, 46, 60
SRTO_TSBPDMODE, SRTO_PASSPHRASE, SRTO_PBKEYLEN = 22, 26, 27
SRTO_TRANSTYPE, SRTO_KMREFRESHRATE, SRTO_KMPREANNOUNCE = 50, 51, 52
SRT_MESSAGE_BYTES = 7 * 188


@dataclasses.dataclass(frozen=True)
class Tag:
    kind: int
    time_ms: int
    body: bytes

    def is_frame(self):
        """For H.264 and AAC: neither a script tag nor a configuration record."""
        return self.kind != SCRIPT and self.body[1:2] == b"\x01"

    def is_keyframe(self):
        return self.kind == VIDEO and self.is_frame() and self.body[0] >> 4 == 1

    def encode_rtmp_chunk(self):
        header = b"\x03" + self.time_ms.to_bytes(3, "big") + len(self.body).to_bytes(3, "big")
        return header + bytes([self.kind, 1, 0, 0, 0]) + self.body

    def encode_bytes(self):
        timestamp = (self.time_ms % 2**24).to_bytes(3, "big") + bytes([self.time_ms >> 24])
        header = bytes([self.kind]) + len(self.body).to_bytes(3, "big") + timestamp + bytes(3)
        return header + self.body + (len(header) + len(self.body)).to_bytes(4, "big")


def read_tags(file):
    """Yield the tags that follow the FLV header, until the end of `file`."""
    while header := file.read(TAG_HEADER_BYTES):
        body = file.read(int.from_bytes(header[1:4], "big") + 4)[:-4]
        yield Tag(header[0], int.from_bytes(header[7:8] + header[4:7], "big"), body)


def load_tags(path):
    with path.open("rb") as file:
        file.read(FLV_HEADER_BYTES)
        return list(read_tags(file))


def save_tags(path, tags):
    path.write_bytes(b"FLV\x01\x05\0\0\0\x09\0\0\0\0" + b"".join(t.encode_bytes() for t in tags))
    return path


def list_frame_times_ms(tags, kind):
    return [tag.time_ms for tag in tags if tag.kind == kind and tag.is_frame()]


def encode_amf_string(text):
    return struct.pack(">BH", 2, len(text)) + text.encode()


class RtmpPublisher:
    """Ends its broadcast when its context ends. `received` holds what the edge has sent."""

    def __init__(self, url, answers_ping=True):
        address = urllib.parse.urlsplit(url)
        self.socket = socket.create_connection((address.hostname, address.port), timeout=30)
        self.received = b""
        self.socket.sendall(b"\x03" + bytes(2 * 1536))
        self.send_tag(Tag(SET_CHUNK_SIZE, 0, (1 << 23).to_bytes(4, "big")))
        self.send_command("connect", b"\x03\0\x03app" + encode_amf_string("live") + b"\0\0\x09")
        self.send_command("publish", b"\x05" + encode_amf_string(url.rpartition("/")[2]))
        if answers_ping:
            self.receive_until(PING_REQUEST)
            self.send_tag(Tag(USER_CONTROL, 0, PING_RESPONSE + (1).to_bytes(4, "big")))
        self.receive_until(b"NetStream.Publish.Start")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.socket:
            self.send_command("deleteStream", b"\x05" + struct.pack(">Bd", 0, 1))
            self.socket.shutdown(socket.SHUT_WR)
            while data := self.socket.recv(65536):
                self.received += data

    def receive_until(self, expected_bytes):
        while expected_bytes not in self.received:
            self.received += (data := self.socket.recv(65536))
            assert data, f"the edge closed the publisher: {self.received[-200:]}"

    def send_tag(self, tag):
        self.socket.sendall(tag.encode_rtmp_chunk())

    def send_command(self, name, arguments):
        body = encode_amf_string(name) + struct.pack(">Bd", 0, 0) + arguments
        self.send_tag(Tag(COMMAND, 0, body))

    def send_tags(self, tags, stop_event=None):
        """Send each tag at its timestamp, counted from that of the first, until `stop_event`."""
        stop_event = stop_event or threading.Event()
        origin_time = time.monotonic() - tags[0].time_ms / 1000
        for tag in tags:
            if stop_event.wait(origin_time + tag.time_ms / 1000 - time.monotonic()):
                return
            self.send_tag(tag)


class SrtPublisher:
    """One SRT connection, which its context closes."""

    def __init__(self, address, stream_id, options=None):
        """`options` maps socket options to integers or bytes."""
        self.libsrt = ctypes.CDLL("libsrt-gnutls.so.1.5")
        self.libsrt.srt_startup()
        self.handle = self.libsrt.srt_create_socket()
        self.libsrt.srt_setsockflag(self.handle, SRTO_STREAMID, stream_id.encode(), len(stream_id))
        for option, value in (options or {}).items():
            data = value if isinstance(value, bytes) else struct.pack("i", value)
            assert self.libsrt.srt_setsockflag(self.handle, option, data, len(data)) == 0
        host, _, port = address.rpartition(":")
        packed = struct.pack("H", socket.AF_INET) + struct.pack(">H", int(port))
        packed += socket.inet_aton(host) + bytes(8)
        if self.libsrt.srt_connect(self.handle, packed, len(packed)) != 0:
            reject_code = self.libsrt.srt_getrejectreason(self.handle)
            self.__exit__()
            raise ConnectionRefusedError(f"SRT reject code {reject_code}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        # srt_close discards what its sending thread has not sent yet.
        unsent_bytes = ctypes.c_size_t(1)
        while unsent_bytes.value > 0:
            time.sleep(0.005)
            if self.libsrt.srt_getsndbuffer(self.handle, None, ctypes.byref(unsent_bytes)) < 0:
                break
        self.libsrt.srt_close(self.handle)
        self.libsrt.srt_cleanup()

    def send_stream(self, data, duration_s):
        """Send `data` at a constant rate."""
        start_time = time.monotonic()
        for offset in range(0, len(data), SRT_MESSAGE_BYTES):
            time.sleep(max(0, start_time + duration_s * offset / len(data) - time.monotonic()))
            message = data[offset:offset + SRT_MESSAGE_BYTES]
            assert self.libsrt.srt_send(self.handle, message, len(message)) == len(message)
