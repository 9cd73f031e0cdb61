"""Relay processes in a private network and mount namespace, and a minimal native client."""

import argparse
import hashlib
import http.client
import itertools
import json
import os
import queue
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
ZEPHYR = os.path.abspath(os.environ.get("ZEPHYR", "build/release/zephyr"))
THREE_REGIONS = {"a": "east", "b": "west", "c": "south"}
child_processes = []
cleanup_actions = []


def log(message):
    print(time.strftime("%H:%M:%S"), message, flush=True)


def start_process(command, **options):
    process = subprocess.Popen([str(part) for part in command], **options)
    child_processes.append(process)
    return process


def run_command(*command, timeout_s=120, check=True):
    return subprocess.run([str(part) for part in command], capture_output=True, text=True,
                          timeout=timeout_s, check=check)


def wait_until(predicate, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not true after {timeout_s} s")
        time.sleep(0.05)
    return value


def run_reproduction(test_function, add_arguments=None):
    """Call test_function(directory, arguments), which returns (is_bug_shown, summary)."""
    if os.environ.get("STORAGE_HARNESS_NAMESPACE") != "1":
        environment = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        environment["STORAGE_HARNESS_NAMESPACE"] = "1"
        os.execvpe("unshare", ["unshare", "-n", "-m", sys.executable, "-B", *sys.argv], environment)
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="zephyr-storage-"))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        run_command("ip", "link", "set", "lo", "up")
        is_bug_shown, summary = test_function(directory, arguments)
        exit_code, result = (1, "BUG: " + summary) if is_bug_shown else (0, "OK: " + summary)
    except BaseException as error:
        traceback.print_exc()
        exit_code, result = 2, f"HARNESS FAILURE: {error!r}"
    for process in child_processes:
        process.kill()
    for action in reversed(cleanup_actions):
        action()
    for process in child_processes:
        process.wait()
    if os.environ.get("KEEP_LOGS"):
        shutil.copytree(directory, os.environ["KEEP_LOGS"], dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns("data-*", "*.flv", "*.img"))
    shutil.rmtree(directory, ignore_errors=True)
    print(result, flush=True)
    os._exit(exit_code)


def get_http(port, path, timeout_s=30):
    """Return (status, body, Location header); the status is 0 after a connection error."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read(), response.getheader("Location")
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode(), None
    finally:
        connection.close()


class Relay:
    def __init__(self, cluster, site, base_port, settings):
        self.cluster, self.site, self.settings = cluster, site, list(settings)
        (self.backbone_port, self.native_port, self.rtmp_port, self.http_port,
         self.admin_port) = range(base_port, base_port + 5)
        self.address = f"127.0.0.1:{self.native_port}"
        self.data_directory = cluster.directory / f"data-{site}"
        self.log_path = cluster.directory / f"relay-{site}.txt"
        self.program = ZEPHYR
        self.process = None

    def start_relay(self):
        settings = [f"native.listen=0.0.0.0:{self.native_port}",
                    f"rtmp.listen=127.0.0.1:{self.rtmp_port}",
                    f"http.listen=0.0.0.0:{self.http_port}",
                    f"admin.listen=127.0.0.1:{self.admin_port}", *self.settings]
        configuration_name = f"relay-{self.site[0]}-{self.site[1:] or 0}.toml"
        with self.log_path.open("a") as output:
            self.process = start_process(
                [self.program, "relay", "--config",
                 self.cluster.configuration_directory / configuration_name,
                 "--data-dir", self.data_directory, *(f"--set={item}" for item in settings)],
                stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def stop_relay(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait(30)

    def is_healthy(self):
        return get_http(self.admin_port, "/healthz", 2)[0] == 200

    def get_metrics(self):
        lines = get_http(self.admin_port, "/metrics")[1].decode().splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("zephyr_"))
        return {name.removeprefix("zephyr_"): float(value) for name, value in pairs}


class Cluster:
    """One node for each entry of site_regions, with a full mesh of links by default.

    The key "a" is the node a/0; keys "a1" and "a2" that follow it are a/1 and a/2.
    """

    def __init__(self, directory, site_regions=THREE_REGIONS, settings=(), capacity_mbps=1000,
                 links=None, extra_topology=""):
        self.directory = directory
        self.configuration_directory = directory / "configuration"
        self.relays = {site: Relay(self, site, 7000 + 10 * index, settings)
                       for index, site in enumerate(site_regions)}
        text = ""
        for index, (site, relay) in enumerate(self.relays.items()):
            if len(site) == 1:
                text += (f'[[sites]]\nname = "{site}"\nregion = "{site_regions[site]}"\n'
                         f"latitude = 10.0\nlongitude = {10.0 * index}\n")
            text += ("[[sites.nodes]]\n"
                     f'backbone_address = "127.0.0.1:{relay.backbone_port}"\n'
                     f'native_address = "{relay.address}"\n'
                     f'rtmp_url = "rtmp://127.0.0.1:{relay.rtmp_port}"\n'
                     f'http_url = "http://127.0.0.1:{relay.http_port}"\n')
        site_names = [site for site in site_regions if len(site) == 1]
        for pair in links or itertools.combinations(site_names, 2):
            text += f"[[links]]\nsites = {json.dumps(list(pair))}\n"
            text += f"capacity_mbps = {capacity_mbps}\n"
        (directory / "source.toml").write_text(text + extra_topology)
        run_command(ZEPHYR, "init", self.configuration_directory, "--topology",
                    directory / "source.toml")

    def __getitem__(self, site):
        return self.relays[site]

    def start_relays(self):
        for relay in self.relays.values():
            relay.start_relay()
        wait_until(lambda: all(relay.is_healthy() for relay in self.relays.values()), 60,
                   "every relay is healthy")
        return self

    def create_token(self, scope, stream):
        return run_command(ZEPHYR, "token", "--key-file",
                           self.configuration_directory / "token.key", f"--{scope}",
                           stream).stdout.strip()

    def get_client_command(self, command, site, stream, *arguments):
        scope = {"watch": "play"}.get(command, command)
        return [ZEPHYR, command, "--edge", self[site].address, "--token",
                self.create_token(scope, stream), stream, *arguments]

    def run_client(self, command, site, stream, *arguments, timeout_s=150):
        return run_command(*self.get_client_command(command, site, stream, *arguments),
                           timeout_s=timeout_s, check=False)


# The native protocol; see docs/internals/native-protocol.md.

def encode_varint(value):
    output = bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes(output) + bytes([value])


def encode_signed_varint(value):
    return encode_varint(value * 2 if value >= 0 else -value * 2 - 1)


def decode_varint(data, offset):
    value = 0
    for shift in range(0, 70, 7):
        value |= (data[offset] & 127) << shift
        offset += 1
        if data[offset - 1] < 128:
            break
    return value, offset


def encode_fields(fields):
    return b"".join(
        encode_varint(number << 3) + encode_varint(value) if isinstance(value, int)
        else encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
        for number, value in fields.items())


def decode_fields(data):
    """Return a list of (field number, value)."""
    fields, offset = [], 0
    while offset < len(data):
        key, offset = decode_varint(data, offset)
        if key & 7 == 1:
            value, offset = int.from_bytes(data[offset:offset + 8], "little"), offset + 8
        else:
            value, offset = decode_varint(data, offset)
            if key & 7 == 2:
                value, offset = data[offset:offset + value], offset + value
        fields.append((key >> 3, value))
    return fields


def create_crc_table():
    table = []
    for value in range(256):
        for _ in range(8):
            value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
        table.append(value)
    return table


CRC_TABLE = create_crc_table()


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


AVC_RECORD = bytes.fromhex(
    "0142c00affe100156742c00ada7b011000000300100000030328f1226a01000468ce0fc8")
AAC_RECORD = bytes.fromhex("1188")


def encode_media(time_us, payload, is_keyframe=False, is_audio=False):
    """A keyframe carries an H.264 and an AAC configuration."""
    header = bytes([is_audio | (6 if is_keyframe else 0)]) + encode_signed_varint(time_us) + b"\0"
    if is_keyframe:
        header += bytes([2, len(AVC_RECORD)]) + AVC_RECORD + bytes([5, 2]) + AAC_RECORD
    if not is_audio:
        payload = struct.pack(">IB", len(payload) + 1, 0x65 if is_keyframe else 0x41) + payload
    return header + payload


def encode_segment(stream, key, frames, duration_us):
    """key is (generation, start_nonce, index); frames are results of encode_media."""
    data = (b"ZSEG\1" + hashlib.sha256(stream.encode()).digest()[:8]
            + struct.pack(">QQIIQ", *key, len(frames), duration_us)
            + b"".join(encode_varint(len(frame)) + frame for frame in frames))
    return data + struct.pack(">I", compute_crc32c(data))


def decode_segment_key(data):
    fields = dict(decode_fields(data))
    return fields.get(1, 0), fields.get(2, 0), fields.get(3, 0)


class NativeConnection:
    """One request or publication at a time. Acknowledged keys collect in acknowledged_keys."""

    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), 30)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send_lock = threading.Lock()
        self.replies = queue.Queue()
        self.acknowledged_keys = {}
        self.handle_frame = None
        self.channel = 0
        self.is_closed = False
        self.send_control(1, {1: 1}, channel=0)
        threading.Thread(target=self.read_messages, daemon=True).start()
        threading.Thread(target=self.send_pings, daemon=True).start()

    def close_connection(self):
        self.is_closed = True
        try:
            self.socket.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        self.socket.close()

    def send_message(self, message_type, body, channel=None):
        header = struct.pack(">BII", message_type, self.channel if channel is None else channel,
                             len(body))
        with self.send_lock:
            self.socket.sendall(header + body)

    def send_control(self, number, fields, channel=None):
        self.send_message(1, encode_fields({number: encode_fields(fields)}), channel)

    def send_pings(self):
        try:
            while not self.is_closed:
                self.send_control(2, {}, channel=0)
                time.sleep(2)
        except OSError:
            pass

    def read_messages(self):
        try:
            with self.socket.makefile("rb") as source:
                while True:
                    message_type, _, size = struct.unpack(">BII", source.read(9))
                    body = source.read(size)
                    if message_type == 3:
                        self.replies.put(("segment", body[5:]))
                    elif message_type == 2 and self.handle_frame:
                        self.handle_frame(body)
                    elif message_type == 1:
                        number, value = decode_fields(body)[0]
                        if number == 8:
                            self.acknowledged_keys.setdefault(decode_segment_key(value),
                                                              time.monotonic())
                        elif number in (3, 5, 6, 9, 10):
                            self.replies.put((number, decode_fields(value)))
        except (OSError, struct.error, IndexError) as error:
            self.is_closed = True
            self.replies.put((10, [(2, f"connection ended: {error}".encode())]))

    def receive_reply(self, timeout_s=30):
        try:
            number, value = self.replies.get(timeout=timeout_s)
        except queue.Empty:
            raise ConnectionError(f"no reply within {timeout_s} s") from None
        if number == 10:
            raise ConnectionError(dict(value).get(2, b"").decode())
        return value

    def claim_stream(self, stream, token, ticket=None, attempt=1, record=True, timeout_s=10):
        """Return (generation, start_nonce), and set self.ticket."""
        self.channel += 1
        names = {1: stream.encode(), 2: token.encode()}
        if ticket is None:
            self.send_control(5, names)
            ticket = dict(self.receive_reply(timeout_s))[1]
        self.ticket = ticket
        self.send_control(6, {**names, 3: ticket, 4: attempt, 5: int(record)})
        epoch = dict(decode_fields(dict(self.receive_reply(timeout_s))[1]))
        return epoch[1], epoch[2]

    def send_first_frame(self, index, media):
        """Send the first live frame of segment index, without an unstored count."""
        self.send_message(2, encode_signed_varint(1 << 60) + struct.pack(">BI", 3, index) + media)

    def upload_segment(self, index, data):
        self.send_message(3, struct.pack(">IB", index, 1) + data)

    def end_broadcast(self):
        self.send_control(9, {1: 1})
        try:
            self.receive_reply(5)
        except ConnectionError:
            pass


def create_segment(stream, session, index):
    start_us = index * 2_000_000
    frames = [encode_media(start_us, b"k", True), encode_media(start_us, b"a", is_audio=True),
              encode_media(start_us + 1_000_000, b"d"),
              encode_media(start_us + 1_600_000, b"a", is_audio=True)]
    return encode_segment(stream, (*session, index), frames, 2_000_000)


def record_long_broadcast(cluster, site, stream, segment_count, ends_broadcast=True):
    """Upload segment_count minimal 2 s segments as backfill, and await their acknowledgements."""
    connection = NativeConnection(cluster[site].native_port)
    session = connection.claim_stream(stream, cluster.create_token("publish", stream))
    for index in range(segment_count):
        connection.upload_segment(index, create_segment(stream, session, index))
        if index % 256 == 0:
            wait_until(lambda: index - len(connection.acknowledged_keys) < 2048, 60,
                       f"acknowledgements follow upload {index}")
    wait_until(lambda: len(connection.acknowledged_keys) == segment_count, 60,
               f"{segment_count} segments are acknowledged")
    if ends_broadcast:
        connection.end_broadcast()
        connection.close_connection()
    return connection, session


def drop_backbone_packets(relay):
    run_command("nft", "add table ip faults; "
                "add chain ip faults input { type filter hook input priority 0; }")
    for side in ("sport", "dport"):
        run_command("nft", f"add rule ip faults input udp {side} {relay.backbone_port} drop")


def start_broadcast(cluster, site, stream, segment_count):
    """Upload segment_count 2 s segments without awaiting their acknowledgements."""
    connection = NativeConnection(cluster[site].native_port)
    session = connection.claim_stream(stream, cluster.create_token("publish", stream))
    for index in range(segment_count):
        connection.upload_segment(index, create_segment(stream, session, index))
    return connection


def get_listing(relay, stream):
    """Return (status, listed segment count, lost segment count) of the admin API's listing."""
    status, body, _ = get_http(relay.admin_port, f"/v1/streams/{stream}/segments")
    if status != 200:
        return status, 0, 0
    listing = json.loads(body)
    return (status, len(listing["segments"]) + len(listing["single_region_segments"]),
            len(listing.get("lost_segments", [])))


def get_playlist(cluster, site, stream):
    return get_http(cluster[site].http_port, f"/replay/{stream}/index.m3u8"
                    f"?token={cluster.create_token('replay', stream)}")
