"""What all clients of one stream share. They run in one process, so they read one clock."""

import random
import time
from dataclasses import dataclass, field

from .carrier import Carrier
from .deployment import Deployment, Node
from .record import Recorder

EDGE_AVOIDANCE_S = 3.0
TLS_PROBABILITY = WEBSOCKET_PROBABILITY = 0.3


@dataclass
class StreamContext:
    name: str
    deployment: Deployment
    recorder: Recorder
    generator: random.Random
    bitrate_kbps: int = 0
    is_recorded: bool = True
    # Successive broadcasts use these in rotation.
    publisher_protocols: tuple[str, ...] = ("native",)
    has_audio: bool = False
    quic_probability: float = 0
    # Of the native reconnects, those that set Claim.has_closed_earlier_attempts.
    closing_ratio: float = 0
    # Of the new broadcasts, those at whose start other publishers start too.
    concurrent_start_ratio: float = 0
    # Its recordings are deleted only in this first part of a run with deletions.
    deletion_period_ratio: float = 1
    last_id: int = 0

    def allocate_id(self) -> int:
        self.last_id += 1
        return self.last_id

    def choose_carrier(self, protocol: str) -> Carrier:
        uses_tls = protocol != "srt" and self.generator.random() < TLS_PROBABILITY
        uses_websocket = protocol == "native" and self.generator.random() < WEBSOCKET_PROBABILITY
        uses_quic = protocol == "library" and self.generator.random() < self.quic_probability
        return Carrier(self.deployment.tls_context if uses_tls else None, uses_websocket, uses_quic)


@dataclass
class EdgeSelector:
    """Chooses one client's edges at random, avoiding the sites at which it failed recently."""

    stream: StreamContext
    failure_times: dict[str, float] = field(default_factory=dict)

    def choose_edge(self) -> Node:
        nodes = self.stream.deployment.nodes
        cutoff = time.monotonic() - EDGE_AVOIDANCE_S
        candidates = [node for node in nodes if self.failure_times.get(node.site, 0) < cutoff]
        return self.stream.generator.choice(candidates or nodes)

    def record_failure(self, edge: Node) -> None:
        self.failure_times[edge.site] = time.monotonic()
