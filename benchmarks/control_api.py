#!/usr/bin/python3
"""Time the live list, stops and revocations on a scenario's relays, beside one live stream."""

import argparse
import concurrent.futures
import contextlib
import json
import multiprocessing
import pathlib
import socket
import statistics
import struct
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from typing import Any

from benchmark_tools import BUILD_DIRECTORY

HEADER = struct.Struct(">BII")
CONTROL, FRAME = 1, 2
# Field numbers of src/wire/native.proto.
HELLO, PING, SUBSCRIBE, REQUEST_TICKET, CLAIM = 1, 2, 3, 5, 6
STREAM_STATUS, TICKET, ACCEPTED, CLOSED = 4, 5, 6, 10
STOP_START_NONCE = b"\xff" * 8
CHANNELS_PER_CONNECTION = 4000
CLAIM_BATCH_SIZE = 500
PING_INTERVAL_S = 3
FRAME_INTERVAL_S = 0.02
# No ingest time, no segment, a keyframe with the configuration of an opaque codec.
FRAME_PREFIX = b"\xfe" + b"\xff" * 7 + b"\x7f" + bytes([0, 6, 0, 0, 1, 0, 0, 0])
Node = dict[str, Any]


def encode_field(number: int, value: bytes) -> bytes:
    size = len(value)
    length = bytes([size]) if size < 128 else bytes([size & 127 | 128, size >> 7])
    return bytes([number << 3 | 2]) + length + value


class Connection:
    def __init__(self, node: Node) -> None:
        host, port = node["native_address"].split(":")
        self.socket = socket.create_connection((host, int(port)))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.last_channel = 0
        self.send_message(CONTROL, 0, encode_field(HELLO, b"\x08\x01"))
        threading.Thread(target=self.send_pings, daemon=True).start()

    def send_pings(self) -> None:
        """The thread also keeps the connection open."""
        with contextlib.suppress(OSError):
            while True:
                time.sleep(PING_INTERVAL_S)
                self.send_message(CONTROL, 0, encode_field(PING, b""))

    def send_message(self, message_type: int, channel: int, body: bytes) -> None:
        self.socket.sendall(HEADER.pack(message_type, channel, len(body)) + body)

    def open_channel(self, control_type: int, name: str) -> int:
        self.last_channel += 1
        request = encode_field(control_type, encode_field(1, name.encode()))
        self.send_message(CONTROL, self.last_channel, request)
        return self.last_channel

    def receive_message(self) -> tuple[int, int, bytes]:
        """Return the control type or else 0, the channel and the body."""
        message_type, channel, size = HEADER.unpack(self.input.read(HEADER.size))
        body = self.input.read(size)
        return body[0] >> 3 if message_type == CONTROL else 0, channel, body

    def claim_streams(self, names: list[str]) -> None:
        """Start an unrecorded session for each of `names`, and repeat refused requests."""
        pending = {self.open_channel(REQUEST_TICKET, name): name for name in names}
        while pending:
            control_type, channel, body = self.receive_message()
            if control_type == TICKET:
                claim = encode_field(1, pending[channel].encode()) + encode_field(3, body[4:])
                self.send_message(CONTROL, channel, encode_field(CLAIM, claim))
            elif control_type == ACCEPTED:
                del pending[channel]
            elif control_type == CLOSED and channel in pending:
                time.sleep(0.002)
                name = pending.pop(channel)
                pending[self.open_channel(REQUEST_TICKET, name)] = name


def call_api(node: Node, path: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(node["admin_url"] + path, data, timeout=30) as response:
        return json.load(response)


def start_idle_sessions(node: Node, count: int) -> None:
    for first in range(0, count, CLAIM_BATCH_SIZE):
        if first % CHANNELS_PER_CONNECTION == 0:
            connection = Connection(node)
        numbers = range(first, min(count, first + CLAIM_BATCH_SIZE))
        connection.claim_streams([f"{node['region']}.{node['site']}-{n}" for n in numbers])


def publish_frames(node: Node, name: str) -> None:
    connection = Connection(node)
    connection.claim_streams([name])
    while True:
        payload = bytes(1000) + struct.pack("d", time.monotonic())
        connection.send_message(FRAME, connection.last_channel, FRAME_PREFIX + payload)
        time.sleep(FRAME_INTERVAL_S)


def measure_frame_delays(node: Node, name: str, duration_s: float) -> str:
    connection = Connection(node)
    connection.open_channel(SUBSCRIBE, name)
    delays_ms: list[float] = []
    start_time = time.monotonic() + 1
    while time.monotonic() < start_time + duration_s:
        control_type, _, body = connection.receive_message()
        if control_type == 0 and time.monotonic() > start_time:
            delays_ms.append(1000 * (time.monotonic() - struct.unpack("d", body[-8:])[0]))
    connection.socket.shutdown(socket.SHUT_RDWR)
    median, tail = (statistics.quantiles(delays_ms, n=100)[index] for index in (49, 98))
    return f"{len(delays_ms)} frames; p50 {median:.0f}, p99 {tail:.0f}, max {max(delays_ms):.0f} ms"


def list_all_streams(node: Node) -> str:
    names: set[str] = set()
    cursor, max_age_ms, is_complete = "", 0, True
    while cursor is not None:
        page = call_api(node, f"/v1/streams?limit=10000&cursor={cursor}")
        names.update(stream["name"] for stream in page["streams"])
        cursor, max_age_ms = page["next_cursor"], max(max_age_ms, page["age_ms"])
        is_complete &= page["is_complete"]
    return f"{len(names)} streams, complete: {is_complete}, at most {max_age_ms} ms old"


def print_duration(label: str, action: Callable[[], object]) -> None:
    start_time = time.monotonic()
    result = action()
    print(f"{label}: {time.monotonic() - start_time:.3f} s ({result})", flush=True)


def measure_stop(admin: Node, ingest: Node, edge: Node, name: str) -> None:
    publisher, viewer = Connection(ingest), Connection(edge)
    publisher.claim_streams([name])
    viewer.open_channel(SUBSCRIBE, name)
    time.sleep(1)

    def wait_for_notice() -> float:
        while (message := viewer.receive_message())[0] != STREAM_STATUS or (
            STOP_START_NONCE not in message[2]
        ):
            pass
        return time.monotonic()

    with concurrent.futures.ThreadPoolExecutor() as pool:
        notice, start_time = pool.submit(wait_for_notice), time.monotonic()
        call_api(admin, f"/v1/streams/{name}/stop", {"ban_s": 60})
        print(
            f"stop at {admin['site']} of {name}: reply after {time.monotonic() - start_time:.3f} s,"
            f" viewer at {edge['site']} told after {notice.result() - start_time:.3f} s"
        )


def run_measurements(nodes: list[Node], stream_count: int, revocation_count: int) -> None:
    first, last = nodes[0], nodes[-1]
    probe_name = f"{last['region']}.probe"
    with multiprocessing.Pool(2) as processes, concurrent.futures.ThreadPoolExecutor(256) as pool:
        processes.apply_async(publish_frames, (last, probe_name))
        counts = [stream_count // len(nodes)] * len(nodes)
        print_duration("claims", lambda: len(list(pool.map(start_idle_sessions, nodes, counts))))
        time.sleep(3)
        for is_listing in (False, True) * 3:
            delays = processes.apply_async(measure_frame_delays, (first, probe_name, 8))
            while is_listing and not delays.ready():
                print_duration("  whole list", lambda: list_all_streams(first))
                time.sleep(0.5)
            print(f"frame delay {'while listing' if is_listing else 'at rest'}: {delays.get()}")
        time.sleep(2)
        for label in ("top 100, first request", "top 100, next request"):
            print_duration(
                label, lambda: call_api(first, "/v1/streams?sort=viewer_count")["stream_count"]
            )
        for admin in (last, first):
            measure_stop(admin, last, first, f"{last['region']}.stopped-at-{admin['site']}")

        def revoke_token(number: int) -> object:
            return call_api(first, "/v1/revocations", {"token_id": str(number)})

        print_duration("one revocation", lambda: revoke_token(-1))
        print_duration(
            "revocations", lambda: len(list(pool.map(revoke_token, range(revocation_count))))
        )
        print_duration("one more revocation", lambda: revoke_token(-2))


@contextlib.contextmanager
def run_cluster(binary: str, scenario: str, *settings: str) -> Iterator[list[Node]]:
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        command = [binary, "up", scenario, "--state-dir", directory]
        command += [f"--set={setting}" for setting in ("auth.anonymous_publish=true", *settings)]
        cluster = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(cluster.terminate)
        cluster_path = pathlib.Path(directory, "cluster.json")
        while not cluster_path.exists():
            if cluster.poll() is not None:
                raise SystemExit(f"zephyr up exited with code {cluster.returncode}")
            time.sleep(0.1)
        yield json.loads(cluster_path.read_text())["nodes"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--binary", default=BUILD_DIRECTORY / "zephyr")
    parser.add_argument("--streams", type=int, default=250_000, help="sessions without frames")
    parser.add_argument("--revocations", type=int, default=10_000)
    arguments = parser.parse_args()
    with run_cluster(arguments.binary, arguments.scenario) as nodes:
        run_measurements(nodes, arguments.streams, arguments.revocations)


if __name__ == "__main__":
    main()
