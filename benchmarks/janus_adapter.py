"""Gives Janus's streaming plugin an RTMP input and a WHEP endpoint for one H.264 stream.

Janus 1.1 has neither. The adapter runs in the benchmark's process, so its CPU time is not counted.
"""

import contextlib
import http.server
import itertools
import json
import pathlib
import re
import socket
import struct
import subprocess
import threading
import urllib.request
from collections.abc import Iterator
from typing import Any

from last_mile_media import VIDEO_TAG, read_flv_tags
from transit_network import run_commands

HOST = "127.0.0.1"
PAYLOAD_TYPE = 102
# As in Zephyr, so that both send as many packets.
MAX_PAYLOAD_BYTES = 1156
FLV_VIDEO_HEADER_BYTES = 5
FRAGMENT_UNIT_TYPE = 28

CONFIGS = {
    "janus.jcfg": """
general: {{
  plugins_folder = "{modules}/plugins"; transports_folder = "{modules}/transports";
  debug_level = 3; session_timeout = 0; event_loops = 1;
}}
nat: {{ ice_lite = true; ice_enforce_list = "janus0"; }}
""",
    "janus.transport.http.jcfg": """
general: {{ http = true; ip = "{host}"; port = {port}; base_path = "/janus"; }}
""",
    "janus.plugin.streaming.jcfg": """
stream: {{
  type = "rtp"; id = 1; video = true; videoiface = "{host}"; videoport = {port};
  videopt = {payload_type}; videocodec = "h264";
  videofmtp = "profile-level-id=42e01f;packetization-mode=1";
}}
""",
}


def write_config(directory: pathlib.Path, binary: str, port: int) -> None:
    """Also link the two modules that are needed, so that Janus loads no other."""
    installation = pathlib.Path(binary).parents[1]
    for module in ("plugins/libjanus_streaming.so", "transports/libjanus_http.so"):
        (directory / module).parent.mkdir()
        (directory / module).symlink_to(next(installation.glob(f"lib/*/janus/{module}")))
    for name, template in CONFIGS.items():
        text = template.format(modules=directory, host=HOST, port=port, payload_type=PAYLOAD_TYPE)
        (directory / name).write_text(text)


def add_interface(stack: contextlib.ExitStack) -> None:
    """Janus takes no candidate from the loopback device, which still carries the packets."""
    run_commands(
        [],
        "ip link add janus0 type veth peer name janus1",
        "ip address add 192.0.2.1/32 dev janus0",
        "ip link set janus1 up",
        "ip link set janus0 addrgenmode none up",
    )
    stack.callback(run_commands, [], "ip link delete janus0")


def split_units(data: bytes, length_size: int) -> Iterator[bytes]:
    while data:
        end = length_size + int.from_bytes(data[:length_size], "big")
        yield data[length_size:end]
        data = data[end:]


def read_parameter_sets(record: bytes) -> list[bytes]:
    """Return the SPS and the PPS of a decoder configuration record that has one of each."""
    sequence_set = next(split_units(record[6:], 2))
    return [sequence_set, next(split_units(record[6 + 2 + len(sequence_set) + 1:], 2))]


def packetize_unit(unit: bytes) -> Iterator[bytes]:
    """RFC 6184: a single NAL unit packet, or FU-A fragments."""
    if len(unit) <= MAX_PAYLOAD_BYTES:
        yield unit
        return
    offsets = range(1, len(unit), MAX_PAYLOAD_BYTES - 2)
    for offset in offsets:
        flags = (offset == offsets[0]) << 7 | (offset == offsets[-1]) << 6
        header = bytes([unit[0] & 0xE0 | FRAGMENT_UNIT_TYPE, flags | unit[0] & 0x1F])
        yield header + unit[offset:offset + offsets.step]


def forward_video(ffmpeg: subprocess.Popen[bytes], rtp_port: int) -> None:
    assert ffmpeg.stdout
    sequence_numbers = itertools.count()
    parameter_sets: list[bytes] = []
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for tag in (tag for tag in read_flv_tags(ffmpeg.stdout) if tag.kind == VIDEO_TAG):
            data = tag.body[FLV_VIDEO_HEADER_BYTES:]
            if tag.is_configuration():
                parameter_sets = read_parameter_sets(data)
                continue
            is_keyframe = tag.body[0] >> 4 == 1
            units = [*(parameter_sets if is_keyframe else []), *split_units(data, 4)]
            payloads = [payload for unit in units for payload in packetize_unit(unit)]
            for index, payload in enumerate(payloads):
                marked_type = (index == len(payloads) - 1) << 7 | PAYLOAD_TYPE
                sequence_number = next(sequence_numbers) & 0xFFFF
                header = struct.pack(
                    ">BBHII", 0x80, marked_type, sequence_number, 90 * tag.time_ms, 1
                )
                sender.sendto(header + payload, (HOST, rtp_port))


def start_ingest(stack: contextlib.ExitStack, rtmp_port: int, rtp_port: int) -> None:
    command = "ffmpeg -nostdin -loglevel quiet -analyzeduration 100000 -listen 1"
    command += f" -i rtmp://{HOST}:{rtmp_port} -c copy -flush_packets 1 -f flv -"
    is_stopped = threading.Event()

    def serve_connections() -> None:
        """ffmpeg exits after one connection, such as the benchmark's check for a listener."""
        while not is_stopped.is_set():
            with subprocess.Popen(command.split(), stdout=subprocess.PIPE) as ffmpeg:
                stack.callback(ffmpeg.kill)
                stack.callback(is_stopped.set)
                forward_video(ffmpeg, rtp_port)

    threading.Thread(target=serve_connections, daemon=True).start()


def call_janus(url: str, **request: object) -> Any:
    """Without a `request`, wait for the session's next event."""
    body = json.dumps(request | {"transaction": "benchmark"}).encode() if request else None
    with urllib.request.urlopen(url, body, timeout=10) as response:
        return json.load(response)


def negotiate_session(api_url: str, viewer_offer: str) -> str:
    """The plugin makes the offer. Answer it with the viewer's credentials, and return it."""
    session_url = f"{api_url}/{call_janus(api_url, janus='create')['data']['id']}"
    handle = call_janus(session_url, janus="attach", plugin="janus.plugin.streaming")
    handle_url = f"{session_url}/{handle['data']['id']}"
    call_janus(handle_url, janus="message", body={"request": "watch", "id": 1})
    event = call_janus(session_url)
    if "jsep" not in event:
        raise RuntimeError(f"Janus sent no offer: {event}")
    offer = str(event["jsep"]["sdp"])
    answer = re.sub(r"a=(candidate|end-of-candidates|ice-lite|ssrc|msid).*\n", "", offer)
    answer = answer.replace("a=sendonly", "a=recvonly").replace("setup:actpass", "setup:active")
    for name in ("ice-ufrag", "ice-pwd", "fingerprint"):
        pattern = rf"a={name}:.*\n"
        answer = re.sub(pattern, re.findall(pattern, viewer_offer)[0], answer)
    jsep = {"type": "answer", "sdp": answer}
    call_janus(handle_url, janus="message", body={"request": "start"}, jsep=jsep)
    return offer.replace("setup:actpass", "setup:passive")


def start_whep_server(stack: contextlib.ExitStack, http_port: int, api_port: int) -> None:
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            offer = self.rfile.read(int(self.headers["Content-Length"])).decode()
            answer = negotiate_session(f"http://{HOST}:{api_port}/janus", offer).encode()
            self.send_response(201)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

        def log_message(self, format: str, *arguments: Any) -> None:
            pass

    server = stack.enter_context(http.server.ThreadingHTTPServer((HOST, http_port), Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    stack.callback(server.shutdown)
