"""Unchanged relays in network namespaces, shaped links, and native TCP clients. Needs root."""

import asyncio
import contextlib
import ctypes
import fcntl
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import overlay_harness as overlay
from overlay_harness import HEADER, Viewer, decode_fields, encode_fields, encode_varint, wait_until

SOURCE_DIRECTORY = Path(__file__).resolve().parent
ZEPHYR = os.path.abspath(os.environ.get("ZEPHYR_BINARY", "build/release/zephyr"))
IS_CONTROL = "--control" in sys.argv
CLONE_NEWNET, TUNSETIFF, TUN_FLAGS = 0x40000000, 0x400454CA, 0x1001
libc = ctypes.CDLL(None, use_errno=True)
get_time = time.monotonic


def get_option(name, default):
    """Return the value of the argument --name=VALUE, in the type of `default`."""
    values = [entry.split("=", 1)[1] for entry in sys.argv if entry.startswith(f"--{name}=")]
    return type(default)(values[-1]) if values else default


def create_namespace():
    if libc.unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare failed")
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


class Cluster:
    """`sites` maps names to (region, node_count), and `links` pairs to (delay_ms, mbps)."""

    def __init__(self, directory, sites, links, settings=(), topology_suffix=""):
        self.directory, self.sites, self.links, self.settings = directory, sites, links, settings
        self.nodes = [f"{name}/{index}" for name in sites for index in range(sites[name][1])]
        self.topology_suffix, self.processes, self.namespaces = topology_suffix, {}, {}

    def get_host(self, node):
        return f"10.9.0.{self.nodes.index(node) + 1}"

    def get_data_directory(self, node):
        return self.directory / node.replace("/", "-")

    def start_process(self, name, *arguments, **options):
        if name in self.namespaces:
            path = f"/proc/{os.getpid()}/fd/{self.namespaces[name]}"
            arguments = ("nsenter", f"--net={path}", *arguments)
        arguments = ["setpriv", "--pdeathsig", "KILL", *map(str, arguments)]
        self.processes[name] = subprocess.Popen(arguments, **options)

    async def start_cluster(self):
        router = self.directory / "packet_router"
        subprocess.run(
            ["g++", "-O2", SOURCE_DIRECTORY / "packet_router.cpp", "-o", router], check=True
        )
        descriptors = []
        for node in self.nodes:
            self.namespaces[node] = create_namespace()
            descriptors.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(descriptors[-1], TUNSETIFF, struct.pack("16sH22x", b"tun0", TUN_FLAGS))
            commands = (
                f"link set lo up\naddr add {self.get_host(node)}/24 dev tun0\n"
                "link set tun0 txqueuelen 20000 up\n"
            )
            subprocess.run(["ip", "-batch", "-"], input=commands.encode(), check=True)
        self.start_process(
            "router",
            "nice",
            "-n",
            "-5",
            router,
            *descriptors,
            pass_fds=descriptors,
            stdin=subprocess.PIPE,
            bufsize=0,
        )
        text = ""
        for name, (region, node_count) in self.sites.items():
            self.shape_link(name, name, delay_ms=0, rate_mbps=0)
            text += f'[[sites]]\nname = "{name}"\nregion = "{region}"\n'
            text += "latitude = 0\nlongitude = 0\n"
            for host in (self.get_host(f"{name}/{index}") for index in range(node_count)):
                text += f'[[sites.nodes]]\nbackbone_address = "{host}:7400"\n'
                text += f'native_address = "{host}:7401"\n'
        for pair, (_, rate_mbps) in self.links.items():
            self.shape_link(*pair)
            text += f"[[links]]\nsites = {json.dumps(pair)}\ncapacity_mbps = {rate_mbps}\n"
        (self.directory / "topology.toml").write_text(text + self.topology_suffix)
        (self.directory / "secret").write_text("0123456789abcdef" * 2)
        for node in self.nodes:
            self.start_node(node)
        await self.wait_until_healthy(self.nodes)
        await asyncio.sleep(1)

    def shape_link(
        self,
        first,
        second,
        delay_ms=None,
        rate_mbps=None,
        loss_ratio=0,
        jitter_ms=0,
        queue_ms=50,
        is_one_way=False,
    ):
        """The defaults restore the link's configured delay and capacity."""
        defaults = self.links.get((first, second)) or self.links.get((second, first))
        delay_ms = defaults[0] if delay_ms is None else delay_ms
        rate_mbps = defaults[1] if rate_mbps is None else rate_mbps
        names, text = list(self.sites), ""
        for pair in [(first, second)] + ([] if is_one_way else [(second, first)]):
            link = names.index(pair[0]) * 128 + names.index(pair[1])
            sources, targets = (
                [index for index, node in enumerate(self.nodes) if node.split("/")[0] == name]
                for name in pair
            )
            values = (delay_ms, jitter_ms, loss_ratio * 1000, rate_mbps, queue_ms)
            shape = " ".join(str(int(value * 1000)) for value in values)
            text += "".join(
                f"{source} {target} {link} {shape}\n" for source in sources for target in targets
            )
        self.processes["router"].stdin.write(text.encode())

    def start_node(self, node, settings=()):
        values = dict(
            entry.split("=", 1)
            for entry in [
                f"node.name={node}",
                f"node.topology_file={self.directory}/topology.toml",
                f"node.secret_file={self.directory}/secret",
                "auth.anonymous_publish=true",
                "auth.anonymous_replay=true",
                "edge.workers=1",
                *self.settings,
                *settings,
            ]
        )
        with open(f"{self.get_data_directory(node)}.log", "ab") as log:
            self.start_process(
                node,
                ZEPHYR,
                "relay",
                "--data-dir",
                self.get_data_directory(node),
                *(f"--set={key}={value}" for key, value in values.items()),
                stdout=log,
                stderr=log,
            )

    def kill_node(self, node):
        """Does not wait for the exit, which would pause the clients."""
        self.processes[node].kill()

    def read_log(self, node):
        return Path(f"{self.get_data_directory(node)}.log").read_text()

    def connect_socket(self, node, port):
        """Connect to the loopback address of the namespace of `node`."""
        if libc.setns(self.namespaces[node], CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "setns failed")
        return socket.create_connection(("127.0.0.1", port))

    async def open_connection(self, node):
        return (
            await asyncio.get_running_loop().create_connection(
                lambda: Connection(node), sock=self.connect_socket(node, 7401)
            )
        )[1]

    async def fetch_url(self, node, path, port=7402):
        try:
            reader, writer = await asyncio.open_connection(sock=self.connect_socket(node, port))
            with contextlib.closing(writer):
                writer.write(f"GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
                reply = await asyncio.wait_for(reader.read(), 30)
            return int(reply.split()[1]), reply.split(b"\r\n\r\n", 1)[1].decode()
        except (OSError, IndexError):
            return 0, ""

    async def fetch_metrics(self, node):
        lines = (await self.fetch_url(node, "/metrics"))[1].splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("zephyr_"))
        return {name.removeprefix("zephyr_"): float(value) for name, value in pairs}

    async def wait_until_healthy(self, nodes, timeout_s=40):
        deadline = get_time() + timeout_s
        for node in nodes:
            while (await self.fetch_url(node, "/healthz"))[0] != 200:
                if get_time() > deadline:
                    raise TimeoutError(f"{node} is not healthy: {self.read_log(node)[-600:]}")
                await asyncio.sleep(0.1)

    async def start_publishers(self, node, streams, spread_s=2, **options):
        publishers = []
        for index, stream in enumerate(streams):
            if index % 20 == 0:
                connection = await self.open_connection(node)
            publishers.append(Publisher(stream, **options))
            publishers[-1].start_session(connection)
            await asyncio.sleep(spread_s / len(streams))
        await wait_until(lambda: all(entry.epoch for entry in publishers), 10, "acceptance")
        return publishers

    async def start_viewers(self, node, streams):
        viewers = []
        for index, stream in enumerate(streams):
            if index % 20 == 0:
                connection = await self.open_connection(node)
            viewers.append(Viewer(connection, stream))
        return viewers

    async def request_replay(self, node, control_type, fields, timeout_s):
        """Return (reply bytes or None, error text, seconds)."""
        connection, start_time = await self.open_connection(node), get_time()
        request = ReplayRequest()
        connection.send_control(connection.add_channel(request), control_type, fields)
        with contextlib.closing(connection.transport):
            await asyncio.wait([request.result], timeout=timeout_s)
            result = request.result.result() if request.result.done() else (None, "no reply")
        return *result, get_time() - start_time

    async def fetch_segment(self, node, publisher, index, timeout_s=15):
        generation, start_nonce = publisher.broadcast
        key = (
            encode_fields({1: generation})
            + b"\x11"
            + start_nonce.to_bytes(8, "little")
            + encode_fields({3: index})
        )
        fields = {1: publisher.stream.encode(), 2: key}
        return await self.request_replay(node, 8, fields, timeout_s)


class ReplayRequest:
    def __init__(self):
        self.content, self.result = bytearray(), asyncio.get_running_loop().create_future()

    def handle_chunk(self, body):
        self.content += body[5:]
        if body[4]:
            self.result.set_result((bytes(self.content), ""))

    def handle_control(self, control_type, fields):
        if not self.result.done():
            self.result.set_result(
                (None, fields.get(2, b"").decode()) if control_type == 10 else (fields, "")
            )


class Connection(overlay.Connection):
    def data_received(self, data):
        buffer, offset, now = self.buffer, 0, get_time()
        buffer += data
        while len(buffer) - offset >= HEADER.size:
            message_type, channel, size = HEADER.unpack_from(buffer, offset)
            end = offset + HEADER.size + size
            if len(buffer) < end:
                break
            body, offset, handler = buffer[end - size:end], end, self.channels.get(channel)
            if message_type == 1:
                ((control_type, content),) = decode_fields(body).items()
                if control_type == 2 and decode_fields(content).get(1):
                    self.unavailable_times.append(now)
                elif handler and control_type != 21:
                    handler.handle_control(control_type, decode_fields(content))
            elif handler and message_type == 2:
                handler.handle_frame(body, now)
            elif handler and message_type == 3:
                handler.handle_chunk(body)
        del buffer[:offset]


class Publisher(overlay.Publisher):
    """Sends a keyframe every 2 s, which starts a segment. Keyframe requests are optional."""

    def __init__(
        self,
        stream,
        rate_mbps=3,
        frame_rate=10,
        is_recorded=True,
        keyframe_factor=1,
        accepts_keyframe_requests=False,
    ):
        super().__init__(stream, frame_rate, 0, 2)
        share_count = self.keyframe_period - 1 + keyframe_factor
        self.frame_bytes = max(int(rate_mbps * 250_000 / share_count), 32)
        self.is_recorded, self.keyframe_factor = is_recorded, keyframe_factor
        self.accepts_keyframe_requests, self.needs_keyframe = accepts_keyframe_requests, False
        self.acknowledgement_times, self.segment_end_times, self.segment_index = {}, {}, -1
        self.token, self.broadcast = b"", None

    def start_session(self, connection):
        if self.connection:
            self.connection.channels.pop(self.channel, None)
        self.connection, self.epoch, self.close_reason = connection, None, None
        self.channel = connection.add_channel(self)
        fields = {1: self.stream.encode(), 2: self.token}
        if self.ticket:
            self.attempt += 1
            fields |= {
                3: self.ticket,
                4: self.attempt,
                5: int(self.is_recorded),
                6: int(self.accepts_keyframe_requests),
            }
        connection.send_control(self.channel, 6 if self.ticket else 5, fields)

    def handle_control(self, control_type, fields):
        if control_type == 8:
            self.acknowledgement_times.setdefault(fields.get(3, 0), get_time())
        self.needs_keyframe |= control_type == 7
        super().handle_control(control_type, fields)

    def send_frame(self, epoch, due_time):
        if epoch != self.epoch:
            return
        now, sequence, self.broadcast = get_time(), self.sent_counts[epoch], epoch[:2]
        is_first = sequence % self.keyframe_period == 0
        is_last = (sequence + 1) % self.keyframe_period == 0
        is_keyframe, self.needs_keyframe = is_first or self.needs_keyframe, False
        self.segment_index += is_first
        if is_last:
            self.segment_end_times[self.segment_index] = now
        position = (
            struct.pack(">BI", 1 + 2 * is_first + 4 * is_last, self.segment_index)
            if self.is_recorded
            else b"\0"
        )
        media = (
            bytes([6 * is_keyframe])
            + encode_varint(2 * int((now - self.accept_time) * 1e6))
            + b"\0"
            + b"\1\1x\0\0" * is_keyframe
        )
        size = self.frame_bytes * (self.keyframe_factor if is_keyframe else 1)
        payload = bytes(size - 16) + struct.pack(">Qd", sequence, now)
        body = encode_varint(2 << 55) + position + media + payload
        self.connection.send_message(2, self.channel, body)
        self.sent_counts[epoch] += 1
        due_time = max(due_time + 1 / self.frame_rate, now)
        asyncio.get_running_loop().call_at(due_time, self.send_frame, epoch, due_time)


def summarize_viewers(viewers, start_time, end_time=None):
    end_time = end_time or get_time()
    ages = sorted(
        frame[3]
        for viewer in viewers
        for frame in viewer.frames
        if start_time <= frame[0] <= end_time
    ) or [0]
    gaps = [
        event
        for viewer in viewers
        for event in viewer.events
        if event[1] == "gap" and start_time <= event[0] <= end_time
    ]
    stalls = [viewer.compute_longest_stall(start_time, end_time) for viewer in viewers]
    return {
        "frames": len(ages),
        "gap_frames": sum(gap[4] - gap[3] + 1 for gap in gaps),
        "overload": sum(gap[4] - gap[3] + 1 for gap in gaps if gap[5] == "overload"),
        "p50_ms": int(1000 * ages[len(ages) // 2]),
        "p99_ms": int(1000 * ages[len(ages) * 99 // 100]),
        "max_ms": int(1000 * ages[-1]),
        "stall_s": round(max(stalls), 2),
        "stalled": sum(stall > 1 for stall in stalls),
        "order_errors": sum(len(viewer.order_errors) for viewer in viewers),
    }


def run_reproduction(check_function, timeout_s=280, **cluster_options):
    """Run `check_function(cluster)`, which returns (is_bug_shown, summary), and exit."""
    directory = Path(tempfile.mkdtemp(prefix="zephyr-core-"))
    cluster = Cluster(directory, **cluster_options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

    async def run_check():
        await cluster.start_cluster()
        return await check_function(cluster)

    try:
        is_bug_shown, summary = asyncio.run(asyncio.wait_for(run_check(), timeout_s))
        exit_code, summary = int(is_bug_shown), f"{'BUG' if is_bug_shown else 'OK'}: {summary}"
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"HARNESS FAILURE: {error!r}"
    finally:
        for process in cluster.processes.values():
            process.kill()
        for process in cluster.processes.values():
            process.wait()
        shutil.rmtree(directory, ignore_errors=True)
    print(summary, flush=True)
    os._exit(exit_code)
