"""Carries one synthetic video stream through a chain of srt-live-transmit processes."""

import concurrent.futures
import contextlib
import dataclasses
import random
import socket
import struct
import time

FRAMES_PER_SECOND = 30
KEYFRAME_INTERVAL = 60
KEYFRAME_RATIO = 8
DEADLINE_S = 0.5
PAYLOAD_BYTES = 1316  # SRT's live payload size.
DATAGRAM_HEADER = struct.Struct("!II")  # Frame index, byte offset.
FRAME_CONTENT = random.Random(1).randbytes(8 << 20)
SOCKET_BUFFER_BYTES = 4 << 20
# srt-live-transmit does not report that it is connected, and loss repeats its handshake.
CONNECT_TIME_S = 4
SRT_OPTIONS = "passphrase=benchmark-secret&pbkeylen=16&fc=100000&rcvbuf=100000000&sndbuf=100000000"


@dataclasses.dataclass
class StreamResult:
    on_time_ratio: float
    decodable_ratio: float
    median_latency_ms: float


def format_srt_url(address: str, mode: str, latency_ms: float, extra_options: str = "") -> str:
    return f"srt://{address}?mode={mode}&latency={latency_ms:.0f}&{SRT_OPTIONS}{extra_options}"


def format_input_url(port: int) -> str:
    return f"udp://127.0.0.1:{port}?rcvbuf={SOCKET_BUFFER_BYTES}"


def build_transmit_command(input_url: str, output_url: str) -> list[str]:
    return ["srt-live-transmit", "-q", "-ll:fatal", input_url, output_url]


def send_frames(port: int, frame_sizes: list[int]) -> list[float]:
    """Return the send time of each frame. Datagrams leave in one burst per frame."""
    step = PAYLOAD_BYTES - DATAGRAM_HEADER.size
    send_times = []
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        start_time = time.monotonic()
        for index, size in enumerate(frame_sizes):
            time.sleep(max(start_time + index / FRAMES_PER_SECOND - time.monotonic(), 0))
            send_times.append(time.monotonic())
            for offset in range(0, size, step):
                end = min(offset + step, size)
                datagram = DATAGRAM_HEADER.pack(index, offset) + FRAME_CONTENT[offset:end]
                sender.sendto(datagram, ("127.0.0.1", port))
    return send_times


def receive_frames(receiver: socket.socket, frame_sizes: list[int]) -> dict[int, float]:
    """Return the arrival time of each complete, intact frame; ends after 2 s of silence."""
    missing_bytes = list(frame_sizes)
    arrival_times = {}
    receiver.settimeout(2)
    with contextlib.suppress(TimeoutError):
        while True:
            datagram = receiver.recv(PAYLOAD_BYTES)
            index, offset = DATAGRAM_HEADER.unpack_from(datagram)
            content = datagram[DATAGRAM_HEADER.size:]
            if FRAME_CONTENT.startswith(content, offset):
                missing_bytes[index] -= len(content)
                if missing_bytes[index] == 0:
                    arrival_times[index] = time.monotonic()
    return arrival_times


def bind_receiver() -> socket.socket:
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
    receiver.bind(("127.0.0.1", 0))
    return receiver


def list_frame_sizes(
    bitrate_bps: float, duration_s: float, keyframe_ratio: int = KEYFRAME_RATIO
) -> list[int]:
    group_bytes = bitrate_bps / 8 * KEYFRAME_INTERVAL / FRAMES_PER_SECOND
    delta_bytes = int(group_bytes / (KEYFRAME_INTERVAL - 1 + keyframe_ratio))
    return [
        delta_bytes * (keyframe_ratio if index % KEYFRAME_INTERVAL == 0 else 1)
        for index in range(int(duration_s * FRAMES_PER_SECOND))
    ]


def run_stream(input_port: int, receiver: socket.socket, frame_sizes: list[int]) -> StreamResult:
    """Send frames to the chain's UDP input and judge what `receiver` gets from its output."""
    with concurrent.futures.ProcessPoolExecutor(1) as executor:
        pending_send_times = executor.submit(send_frames, input_port, frame_sizes)
        arrival_times = receive_frames(receiver, frame_sizes)
        send_times = pending_send_times.result()
    latencies = []
    decodable_count = 0
    is_decodable = False
    for index, send_time in enumerate(send_times):
        latency = arrival_times.get(index, float("inf")) - send_time
        is_decodable = latency <= DEADLINE_S and (is_decodable or index % KEYFRAME_INTERVAL == 0)
        decodable_count += is_decodable
        latencies.append(latency)
    return StreamResult(
        on_time_ratio=sum(latency <= DEADLINE_S for latency in latencies) / len(latencies),
        decodable_ratio=decodable_count / len(latencies),
        median_latency_ms=1000 * sorted(latencies)[len(latencies) // 2],
    )
