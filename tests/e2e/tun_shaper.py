"""Joins two TUN devices by a link with delay, jitter, loss and a rate limit, for real kernel TCP.

Usage: tun_shaper.py FIRST_DEVICE SECOND_DEVICE CONDITIONS_JSON
Prints a line once both devices exist. They may then be moved to other network namespaces.
"""

import collections
import contextlib
import dataclasses
import fcntl
import json
import os
import random
import select
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
MAX_PACKET_BYTES = 65_536

LAST_MILE_PROFILES = {
    "wifi": {"round_trip_ms": 20, "jitter_ms": 3, "loss_percent": 0.1, "rate_mbps": 30},
    "4g": {"round_trip_ms": 60, "jitter_ms": 10, "loss_percent": 1, "rate_mbps": 12},
    "weak-4g": {"round_trip_ms": 100, "jitter_ms": 20, "loss_percent": 3, "rate_mbps": 6},
}


@dataclasses.dataclass
class Conditions:
    """Apart from `round_trip_ms`, each value applies to each direction."""

    round_trip_ms: float = 0
    # A uniform extra delay; packets keep their order.
    jitter_ms: float = 0
    loss_percent: float = 0
    rate_mbps: float = 1000
    queue_ms: float = 250
    seed: int = 1


class Direction:
    """A tail-drop queue, then independent loss, then the delay."""

    def __init__(self, conditions: Conditions, generator: random.Random, output: int) -> None:
        self.conditions = conditions
        self.generator = generator
        self.output = output
        self.queue_end_s = 0.0
        self.packets: collections.deque[tuple[float, bytes]] = collections.deque()

    def add_packet(self, packet: bytes, now_s: float) -> None:
        conditions = self.conditions
        if self.queue_end_s - now_s > conditions.queue_ms / 1000:
            return
        transmission_s = 8 * len(packet) / (conditions.rate_mbps * 1e6)
        self.queue_end_s = max(self.queue_end_s, now_s) + transmission_s
        if self.generator.uniform(0, 100) >= conditions.loss_percent:
            jitter_ms = self.generator.uniform(0, conditions.jitter_ms)
            delay_ms = conditions.round_trip_ms / 2 + jitter_ms
            self.packets.append((self.queue_end_s + delay_ms / 1000, packet))

    def deliver_packets(self, now_s: float) -> float:
        """Return the seconds until the next delivery, or 1 if no packet is in flight."""
        while self.packets and self.packets[0][0] <= now_s:
            with contextlib.suppress(OSError):  # The device is down.
                os.write(self.output, self.packets.popleft()[1])
        return self.packets[0][0] - now_s if self.packets else 1


def create_device(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_PACKET_INFO)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    return descriptor


def run_shaper(first_name: str, second_name: str, conditions: Conditions) -> None:
    first, second = create_device(first_name), create_device(second_name)
    generator = random.Random(conditions.seed)
    directions = {
        first: Direction(conditions, generator, second),
        second: Direction(conditions, generator, first),
    }
    print("ready", flush=True)
    while True:
        timeout_s = min(each.deliver_packets(time.monotonic()) for each in directions.values())
        for descriptor in select.select(list(directions), [], [], timeout_s)[0]:
            packet = os.read(descriptor, MAX_PACKET_BYTES)
            directions[descriptor].add_packet(packet, time.monotonic())


if __name__ == "__main__":
    run_shaper(sys.argv[1], sys.argv[2], Conditions(**json.loads(sys.argv[3])))
