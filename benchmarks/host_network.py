"""Delays the packets of some loopback ports, as the stalled network thread of a host does."""

import fcntl
import heapq
import os
import select
import struct
import subprocess
import time
from collections.abc import Callable, Mapping

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
MAX_PACKET_BYTES = 65535

# From the time at which a packet enters a queue to the time at which it leaves, both monotonic.
Queue = Callable[[float], float]


class HostNetwork:
    """Routes the UDP and TCP packets from the ports of `send_queues` and to the ports of
    `receive_queues` through a TUN device. It requires a network namespace of its own."""

    def __init__(
        self, send_queues: Mapping[int, Queue], receive_queues: Mapping[int, Queue]
    ) -> None:
        self.send_queues = send_queues
        self.receive_queues = receive_queues
        self.packets: list[tuple[float, int, bytes]] = []
        self.packet_count = 0
        self.device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH", b"host", IFF_TUN_WITHOUT_HEADER))
        for key in ("route_localnet", "accept_local"):
            with open(f"/proc/sys/net/ipv4/conf/host/{key}", "w") as setting:
                setting.write("1")
        commands = [
            f"link set host up mtu {MAX_PACKET_BYTES} txqueuelen 30000",
            "route add default dev host src 127.0.0.1 table 7",
            "rule add pref 100 lookup local",
            "rule del pref 0",
            *(f"rule add pref 5 iif lo sport {port} lookup 7" for port in send_queues),
            *(f"rule add pref 5 iif lo dport {port} lookup 7" for port in receive_queues),
        ]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def forward_packets(self, max_wait_s: float) -> None:
        """Wait for input or a due packet, and then queue all input and release what is due."""
        due_s = self.packets[0][0] - time.monotonic() if self.packets else max_wait_s
        select.select([self.device], [], [], max(min(due_s, max_wait_s), 0))
        now = time.monotonic()
        try:
            while True:
                self.queue_packet(os.read(self.device, MAX_PACKET_BYTES), now)
        except BlockingIOError:
            pass
        while self.packets and self.packets[0][0] <= now:
            os.write(self.device, heapq.heappop(self.packets)[2])

    def queue_packet(self, packet: bytes, now: float) -> None:
        if packet[0] >> 4 != 4:
            return
        source_port, destination_port = struct.unpack_from("!HH", packet, 4 * (packet[0] & 15))
        release_time = now
        for queue in (self.send_queues.get(source_port), self.receive_queues.get(destination_port)):
            release_time = queue(release_time) if queue else release_time
        self.packet_count += 1
        heapq.heappush(self.packets, (release_time, self.packet_count, packet))
