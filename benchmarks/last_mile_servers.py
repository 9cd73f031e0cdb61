"""The servers that compare_last_mile.py measures, each with its source and its kinds of viewer."""

import argparse
import dataclasses
import json
import pathlib
import os
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from typing import IO

from benchmark_tools import parse_variant
from last_mile_media import (
    CLIP_DURATION_MS,
    DEADLINE_S,
    FINGERPRINT_BYTES,
    FLV_HEADER,
    VIDEO_TAG,
    Tag,
    load_low_rendition,
)
from last_mile_viewers import Run, Viewer
from peer_servers import MEDIAMTX_CONFIG, NGINX_CONFIG, NGINX_MODULE

# Browsers send no media to a loopback address.
WEBRTC_HOST = "192.0.2.1"
STREAM = "show"

TOPOLOGY = """
sites = [
  {{name = "far", region = "asia", latitude = 0, longitude = 0}},
  {{name = "near", region = "asia", latitude = 0, longitude = 1}},
]
links = [{{sites = ["far", "near"], delay_ms = {delay_ms}, capacity_mbps = 1000}}]
"""

SRS_CONFIG = """
daemon off;
pid srs.pid;
srs_log_tank console;
srs_log_level warn;
rtmp {{ listen {rtmp_port}; }}
http_api {{ enabled on; listen {http_port}; }}
rtc_server {{ enabled on; listen {host}:{http_port}; candidate {host}; }}
vhost __defaultVhost__ {{
  tcp_nodelay on;
  min_latency on;
  play {{ gop_cache off; mw_latency 0; mw_msgs 0; }}
  publish {{ mr off; }}
  rtc {{ enabled on; rtmp_to_rtc on; nack on; twcc on; }}
}}
"""

# A message starts with its frame's fingerprint, its index and count in the frame, and its size.
SRT_HEADER = struct.Struct(f"{FINGERPRINT_BYTES}sHHH")
SRT_MESSAGE_BYTES = 1316
# SRT dates a message by its arrival, so a keyframe is written in few segmentation offloads.
SRT_WRITE_BYTES = 48 * SRT_MESSAGE_BYTES
UDP_SEGMENT = 103


def enter_network_namespace(is_isolated: bool) -> None:
    """Execute the program again in a new namespace unless `is_isolated`; then add WEBRTC_HOST."""
    if not is_isolated:
        command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
        os.execvp(command[0], [*command, "--is-isolated"])
    commands = f"link set lo up\naddress add {WEBRTC_HOST}/32 dev lo"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)


class Server:
    """Takes the source's tags, and starts viewers that the label's protocol names."""

    # Zephyr's viewers get Opus, since it does not transcode; the peers take only AAC over RTMP.
    uses_opus = False
    # Whether the frames cross the backbone's delay inside the server.
    has_backbone = False
    # A frame that is at most this late counts as arriving at the deadline.
    allowance_s = 0.0

    def __init__(self, run: Run, arguments: argparse.Namespace) -> None:
        self.run = run
        self.arguments = arguments
        # From the fingerprint of a lower rendition's frame to that of the source's.
        self.aliases: dict[bytes, bytes] = {}
        self.rtmp_port, self.http_port = next(run.ports), next(run.ports)
        self.rtmp_url = f"rtmp://127.0.0.1:{self.rtmp_port}/live/{STREAM}"

    def write_config(self, name: str, template: str) -> str:
        path = self.run.directory / name
        values = {"module": NGINX_MODULE, "directory": self.run.directory, "host": WEBRTC_HOST}
        path.write_text(template.format(rtmp_host="127.0.0.1", **values, **vars(self)))
        return str(path)

    def connect_source(self) -> Callable[[Tag], object]:
        command = ["curl", "--silent", "--show-error", "--upload-file", "-", self.rtmp_url]
        pipe = self.run.open_input(command)
        pending = [FLV_HEADER]
        # librtmp needs the file header and the first tag in one write.
        return lambda tag: pipe.write((pending.pop() if pending else b"") + tag.encode_flv())

    def start_viewer(self, protocol: str, seed: int) -> Viewer:
        raise NotImplementedError


class ZephyrServer(Server):
    uses_opus = True
    has_backbone = True

    def __init__(self, run: Run, arguments: argparse.Namespace, variant: list[str]) -> None:
        super().__init__(run, arguments)
        self.binary, settings = parse_variant(variant)
        state = run.directory / f"zephyr-{self.rtmp_port}"
        topology = state.with_suffix(".toml")
        topology.write_text(TOPOLOGY.format(delay_ms=arguments.backbone_delay_ms))
        topology, *sites = arguments.route or (topology, "far", "near")
        topology = pathlib.Path(topology).resolve()
        settings += ["auth.anonymous_publish=true", "record.enabled=false"]
        settings += [f"webrtc.listen={WEBRTC_HOST}:0", "edge.workers=1"]
        command = [self.binary, "up", topology, "--state-dir", state]
        process = run.start_process(command + [f"--set={setting}" for setting in settings])
        while not (state / "cluster.json").exists():
            if process.poll() is not None:
                raise SystemExit((run.directory / "processes.log").read_text())
            time.sleep(0.1)
        nodes = json.loads((state / "cluster.json").read_text())["nodes"]
        self.ingest, self.edge = (next(n for n in nodes if n["site"] == site) for site in sites)
        self.rtmp_url = f"{self.ingest['rtmp_url']}/live/{STREAM}"

    def start_viewer(self, protocol: str, seed: int) -> Viewer:
        url = f"{self.edge['http_url']}/live/{STREAM}"
        if protocol == "flv":
            return self.run.start_pipe_viewer(["curl", "-sN", f"{url}.flv"], seed)
        if protocol == "native":
            command = [self.binary, "watch", STREAM, f"--edge={self.edge['native_address']}"]
            return self.run.start_pipe_viewer([*command, "-o", "-"], seed)
        query = "?low_delay=true" if protocol == "whep-low-delay" else ""
        parameters = {"whep": f"{url}/whep{query}"}
        if protocol.startswith("web"):
            parameters = {"edge": self.edge["http_url"], "stream": STREAM, "transport": protocol}
        return self.run.start_browser_viewer(parameters, seed, self.arguments.browser)


class RenditionServer(ZephyrServer):
    """Zephyr with a native publisher of two renditions."""

    def connect_source(self) -> Callable[[Tag], object]:
        low_tags = load_low_rendition()
        path = self.run.directory / "low.pipe"
        os.mkfifo(path)
        command = [self.binary, "publish", STREAM, f"--edge={self.ingest['native_address']}"]
        command += ["--no-record", "-", f"--rendition={path}"]
        pipe = self.run.open_input(command)
        pipe.write(FLV_HEADER)
        low_pipe = self.run.stack.enter_context(path.open("wb", buffering=0))
        low_pipe.write(FLV_HEADER)

        def send_tag(tag: Tag) -> None:
            if tag.kind == VIDEO_TAG:
                low_tag = low_tags[-1 if tag.is_configuration() else tag.time_ms % CLIP_DURATION_MS]
                self.aliases[low_tag.get_fingerprint()] = tag.get_fingerprint()
                low_pipe.write(dataclasses.replace(low_tag, time_ms=tag.time_ms).encode_flv())
            pipe.write(tag.encode_flv())

        return send_tag


class NginxServer(Server):
    def __init__(self, run: Run, arguments: argparse.Namespace) -> None:
        super().__init__(run, arguments)
        run.start_process(["/usr/sbin/nginx", "-c", self.write_config("nginx.conf", NGINX_CONFIG)])

    def start_viewer(self, protocol: str, seed: int) -> Viewer:
        command = ["stdbuf", "-o0", "rtmpdump", "--quiet", "--live", "--rtmp", self.rtmp_url]
        return self.run.start_pipe_viewer(command, seed)


class SrsServer(Server):
    def __init__(self, run: Run, arguments: argparse.Namespace) -> None:
        super().__init__(run, arguments)
        run.start_process([arguments.srs, "-c", self.write_config("srs.conf", SRS_CONFIG)])

    def start_viewer(self, protocol: str, seed: int) -> Viewer:
        url = f"http://{WEBRTC_HOST}:{self.http_port}/rtc/v1/whep/?app=live&stream={STREAM}"
        return self.run.start_browser_viewer({"whep": url}, seed, self.arguments.browser)


class MediamtxServer(Server):
    def __init__(self, run: Run, arguments: argparse.Namespace) -> None:
        super().__init__(run, arguments)
        run.start_process([arguments.mediamtx, self.write_config("mediamtx.yml", MEDIAMTX_CONFIG)])

    def start_viewer(self, protocol: str, seed: int) -> Viewer:
        url = f"http://127.0.0.1:{self.http_port}/live/{STREAM}/whep"
        return self.run.start_browser_viewer({"whep": url}, seed, self.arguments.browser)


def read_srt_fingerprints(stream: IO[bytes]) -> Iterator[bytes]:
    previous, received_count = b"", 0
    while len(header := stream.read(SRT_HEADER.size)) == SRT_HEADER.size:
        fingerprint, index, count, size = SRT_HEADER.unpack(header)
        stream.read(size)
        received_count = received_count + 1 if fingerprint == previous and index > 0 else 1
        previous = fingerprint
        if received_count == count:
            yield fingerprint


class SrtServer(Server):
    """One srt-live-transmit for each viewer. A header of its own replaces MPEG-TS."""

    # SRT holds each message until the deadline, so any time that this harness takes to write or
    # read a keyframe's messages would make the frame late.
    allowance_s = 0.25

    def __init__(self, run: Run, arguments: argparse.Namespace) -> None:
        super().__init__(run, arguments)
        self.socket = run.stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.socket.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, SRT_MESSAGE_BYTES)
        self.input_ports: list[int] = []

    def connect_source(self) -> Callable[[Tag], object]:
        return self.send_tag

    def send_tag(self, tag: Tag) -> None:
        part_bytes = SRT_MESSAGE_BYTES - SRT_HEADER.size
        parts = [tag.body[at:at + part_bytes] for at in range(0, len(tag.body), part_bytes)]
        data = b"".join(
            SRT_HEADER.pack(tag.get_fingerprint(), index, len(parts), len(part)) + part
            for index, part in enumerate(parts)
        )
        for offset in range(0, len(data), SRT_WRITE_BYTES):
            for port in self.input_ports:
                self.socket.sendto(data[offset:offset + SRT_WRITE_BYTES], ("127.0.0.1", port))

    def start_viewer(self, protocol: str, seed: int) -> Viewer:
        # The longest buffer that still meets the deadline leaves the most time for repairs.
        path_ms = self.arguments.backbone_delay_ms + self.arguments.max_one_way_delay_ms
        options = f"latency={1000 * DEADLINE_S - path_ms:.0f}&maxbw=-1"
        # The drift tracer takes queueing for drift, and moves the delivery past the deadline.
        options += "&drifttracer=0"
        options += {"srt": "", "srt-fec": f"&packetfilter={self.arguments.srt_filter}"}[protocol]
        input_port, port = next(self.run.ports), next(self.run.ports)
        command = ["srt-live-transmit", "-q"]
        source = f"udp://127.0.0.1:{input_port}?rcvbuf=4000000"
        url = f"srt://127.0.0.1:{port}?{options}"
        self.run.start_process([*command, source, f"{url}&mode=listener"])
        self.input_ports.append(input_port)
        command = ["stdbuf", "-o0", *command, url, "file://con"]
        return self.run.start_pipe_viewer(command, seed, read_srt_fingerprints)
