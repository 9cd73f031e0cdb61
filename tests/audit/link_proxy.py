"""UDP proxies that give the links of a local deployment delay, loss and the network faults."""

import collections
import contextlib
import itertools
import multiprocessing
import random
import selectors
import socket
import time
from collections.abc import Iterator
from pathlib import Path

from .deployment import Deployment, Node
from .schedule import NETWORK_FAULTS, Fault, load_faults

# One-way delays.
REGIONAL_DELAY_RANGE_S, INTERREGIONAL_DELAY_RANGE_S = (0.005, 0.015), (0.035, 0.065)
LOSS_RATIO, BURST_LOSS_RATIO = 0.005, 0.2
SCHEDULE_POLL_INTERVAL_S = 0.5
MAX_DATAGRAM_BYTES = 2048
RECEIVE_BUFFER_BYTES = 1 << 22

# By the names of a relay and of its neighbor: the address at which the relay reaches the neighbor.
ProxyAddresses = dict[tuple[str, str], str]


def get_loss_ratio(faults: list[Fault], source: str, destination: str, now: float) -> float:
    for fault in faults:
        if fault.start_time <= now < fault.get_end_time() and (
            source in fault.nodes and destination in fault.peers
            or source in fault.peers and destination in fault.nodes and "one_way" not in fault.kind
        ):
            return BURST_LOSS_RATIO if fault.kind.endswith("loss_burst") else 1
    return LOSS_RATIO


class LinkProxy:
    """Has one socket for each ordered pair of the nodes at the two ends of a link."""

    def __init__(self, nodes: list[Node], generator: random.Random) -> None:
        is_regional = len({node.region for node in nodes}) == 1
        delay_range_s = REGIONAL_DELAY_RANGE_S if is_regional else INTERREGIONAL_DELAY_RANGE_S
        self.delay_s = generator.uniform(*delay_range_s)
        self.generator = random.Random(generator.random())
        self.sockets: dict[tuple[Node, Node], socket.socket] = {}
        for source, destination in itertools.permutations(nodes, 2):
            if source.site != destination.site:
                receiver = self.sockets[source, destination] = socket.socket(type=socket.SOCK_DGRAM)
                receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
                receiver.bind(("127.0.0.1", 0))

    def forward_datagrams(self, schedule_directory: Path) -> None:
        selector = selectors.DefaultSelector()
        for (source, destination), receiver in self.sockets.items():
            route = source, destination, self.sockets[destination, source]
            selector.register(receiver, selectors.EVENT_READ, route)
        queue: collections.deque[tuple[float, socket.socket, bytes, Node]] = collections.deque()
        faults: list[Fault] = []
        poll_time = 0.0
        while True:
            ready = selector.select(queue[0][0] - time.monotonic() if queue else None)
            now = time.monotonic()
            if now > poll_time:
                poll_time = now + SCHEDULE_POLL_INTERVAL_S
                faults = [
                    fault for fault in load_faults(*schedule_directory.glob("*.faults"))
                    if fault.kind in NETWORK_FAULTS and fault.overlaps_interval(now, poll_time)
                ]
            for key, _ in ready:
                source, destination, sender = key.data
                datagram = key.fileobj.recv(MAX_DATAGRAM_BYTES)
                loss_ratio = get_loss_ratio(faults, source.name, destination.name, now)
                if self.generator.random() >= loss_ratio:
                    queue.append((now + self.delay_s, sender, datagram, destination))
            while queue and queue[0][0] <= now:
                _, sender, datagram, destination = queue.popleft()
                sender.sendto(datagram, (destination.host, destination.base_port))


@contextlib.contextmanager
def run_link_proxies(
    deployment: Deployment, schedule_directory: Path, seed: int
) -> Iterator[ProxyAddresses]:
    """Run one process per link."""
    generator, addresses = random.Random(seed), {}
    with contextlib.ExitStack() as cleanup:
        for link in deployment.links:
            proxy = LinkProxy([node for node in deployment.nodes if node.site in link], generator)
            process = multiprocessing.Process(
                target=proxy.forward_datagrams, args=[schedule_directory]
            )
            process.start()
            cleanup.callback(process.kill)
            for (source, destination), receiver in proxy.sockets.items():
                addresses[source.name, destination.name] = f"127.0.0.1:{receiver.getsockname()[1]}"
                receiver.close()
        yield addresses
