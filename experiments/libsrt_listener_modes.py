#!/usr/bin/python3
"""Measures when a libsrt listener releases packets, with and without its delivery schedule.

journal/srt-ingest.md has the results. A libsrt caller sends 200 packets a second for 10 s through a
proxy with a round trip of 100 ms.
"""

import collections
import concurrent.futures
import ctypes
import itertools
import random
import select
import socket
import struct
import threading
import time

SRTO_RCVTIMEO, SRTO_TSBPDMODE, SRTO_LATENCY, SRTO_TLPKTDROP, SRTO_PACKETFILTER = 14, 22, 23, 31, 60
PACKET_COUNT, SEND_INTERVAL_S, ONE_WAY_DELAY_S = 2000, 0.005, 0.05
SOURCE_TIME_OFFSET = 16  # In SRT_MSGCTRL.
LISTENERS: dict[str, dict[int, int | bytes]] = {
    "latency 120": {SRTO_LATENCY: 120},
    "tsbpdmode off": {SRTO_TSBPDMODE: 0},
    "tsbpdmode and tlpktdrop off": {SRTO_TSBPDMODE: 0, SRTO_TLPKTDROP: 0},
}
CALLERS: dict[str, dict[int, int | bytes]] = {
    "default": {},
    "latency 2000": {SRTO_LATENCY: 2000},
    "parity only": {SRTO_PACKETFILTER: b"fec,cols:5,arq:never"},
}
PATHS = {"2% loss": (0.02, 0.0), "outage of 2 s": (0.0, 2.0)}
libsrt = ctypes.CDLL("libsrt-gnutls.so.1.5")


def create_socket(options: dict[int, int | bytes]) -> int:
    handle: int = libsrt.srt_create_socket()
    for option, value in options.items():
        data = value if isinstance(value, bytes) else struct.pack("i", value)
        assert libsrt.srt_setsockflag(handle, option, data, len(data)) == 0
    return handle


def pack_address(port: int) -> bytes:
    return struct.pack("HH4s8x", socket.AF_INET, socket.htons(port), socket.inet_aton("127.0.0.1"))


def forward_packets(proxy: socket.socket, port: int, loss_ratio: float, outage_s: float) -> None:
    generator, start_time, listener = random.Random(1), time.monotonic(), ("127.0.0.1", port)
    queue: collections.deque[tuple[float, bytes, tuple[str, int]]] = collections.deque()
    while (elapsed_s := time.monotonic() - start_time) < 16:
        if select.select([proxy], [], [], 0.001)[0]:
            data, source = proxy.recvfrom(2000)
            if source != listener:
                caller = source
            if generator.random() >= loss_ratio and not 3 <= elapsed_s < 3 + outage_s:
                destination = caller if source == listener else listener
                queue.append((elapsed_s + ONE_WAY_DELAY_S, data, destination))
        while queue and queue[0][0] <= elapsed_s:
            proxy.sendto(*queue.popleft()[1:])


def send_packets(handle: int) -> None:
    start_time = time.monotonic()
    for index in range(PACKET_COUNT):
        time.sleep(max(start_time + index * SEND_INTERVAL_S - time.monotonic(), 0))
        libsrt.srt_send(handle, struct.pack("d1308x", time.monotonic()), 1316)


def measure_case(port: int, names: tuple[str, str, str]) -> str:
    listener = create_socket({SRTO_RCVTIMEO: 4000, **LISTENERS[names[0]]})
    assert libsrt.srt_bind(listener, pack_address(port), 16) == 0
    libsrt.srt_listen(listener, 1)
    proxy = socket.socket(type=socket.SOCK_DGRAM)
    proxy.bind(("127.0.0.1", 0))
    threading.Thread(target=forward_packets, args=(proxy, port, *PATHS[names[2]])).start()
    caller = create_socket(CALLERS[names[1]])
    assert libsrt.srt_connect(caller, pack_address(proxy.getsockname()[1]), 16) == 0
    receiver = libsrt.srt_accept(listener, None, None)
    threading.Thread(target=send_packets, args=(caller,)).start()
    message, control = ctypes.create_string_buffer(1500), ctypes.create_string_buffer(128)
    waits_ms, dated_count = [], 0
    while libsrt.srt_recvmsg2(receiver, message, len(message), control) > 0:
        wait_s = time.monotonic() - struct.unpack_from("d", message)[0] - ONE_WAY_DELAY_S
        waits_ms.append(round(1000 * wait_s))
        dated_count += struct.unpack_from("q", control, SOURCE_TIME_OFFSET)[0] != 0
        ctypes.memset(control, 0, len(control))
    waits_ms.sort()
    median_ms = waits_ms[len(waits_ms) // 2]
    return " | ".join(map(str, [*names, len(waits_ms), median_ms, waits_ms[-1], dated_count]))


if __name__ == "__main__":
    libsrt.srt_startup()
    libsrt.srt_setloglevel(2)
    print("listener | caller | path | packets | median wait, ms | longest | with srctime")
    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        cases = itertools.product(LISTENERS, CALLERS, PATHS)
        print(*executor.map(measure_case, itertools.count(9000), cases), sep="\n")
    libsrt.srt_cleanup()
