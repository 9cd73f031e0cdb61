"""Keeps a stream published: reconnects after failures, and switches publishers at random."""

import asyncio
import itertools
import time
from collections.abc import Callable, Sequence

from .carrier import Carrier
from .deployment import Node
from .history import REFUSED_TICKET_REASON
from .library_publisher import LibrarySession
from .native_publisher import Broadcast, NativeSession
from .publisher_session import PublisherSession
from .rtmp_publisher import RtmpSession
from .srt_publisher import SrtSession
from .stream_context import EdgeSelector, StreamContext
from .whip_publisher import WhipSession

SWITCH_INTERVAL_RANGE_S = (8.0, 50.0)
# A directed switch starts this long after a fault, so that its first keyframe meets the fault.
DIRECTED_SWITCH_OFFSET_RANGE_S = (-0.6, 0.2)
MIN_DIRECTED_SWITCH_INTERVAL_S = 3.5
RETRY_DELAY_S = 0.01
CONCURRENT_PUBLISHER_COUNT = 3
# How long a replaced session stays connected, unless the edge closes it.
OLD_SESSION_LIFETIME_S = 10.0
OBSOLETE_CLAIM_DELAY_S = 3.0
# How long the next broadcast waits for the last acknowledgements of one that ends.
END_TIMEOUT_S = 3.0
# The time from those acknowledgements to the next broadcast.
IDLE_DURATIONS_S = (0.0, 3.0)
FINAL_REASONS = ("superseded", "stopped", REFUSED_TICKET_REASON)
SESSION_TYPES: dict[str, Callable[[StreamContext, Node], PublisherSession]] = {
    "rtmp": RtmpSession, "srt": SrtSession, "library": LibrarySession, "whip": WhipSession,
}


class Broadcaster:
    def __init__(
        self, stream: StreamContext, tasks: asyncio.TaskGroup, fault_times: Sequence[float] = ()
    ) -> None:
        """Switch publishers at each of the ascending `fault_times`, and at random after them."""
        self.stream = stream
        self.tasks = tasks
        self.fault_times = fault_times
        self.edges = EdgeSelector(stream)
        self.protocols = itertools.cycle(stream.publisher_protocols)
        self.start_broadcast()

    def start_broadcast(self) -> None:
        self.protocol, self.broadcast = next(self.protocols), Broadcast()
        ratio = self.stream.concurrent_start_ratio
        self.has_concurrent_start = bool(ratio) and self.stream.generator.random() < ratio

    def start_concurrent_publishers(self) -> None:
        for _ in range(CONCURRENT_PUBLISHER_COUNT):
            session = NativeSession(self.stream, self.edges.choose_edge(), Broadcast())
            session.carrier = Carrier(None, False)  # A handshake would separate the requests.
            task = self.tasks.create_task(session.run_session("concurrent"))
            asyncio.get_running_loop().call_later(OLD_SESSION_LIFETIME_S, task.cancel)
        self.has_concurrent_start = False

    def create_session(self) -> PublisherSession:
        edge = self.edges.choose_edge()
        if self.protocol == "native":
            return NativeSession(self.stream, edge, self.broadcast)
        return SESSION_TYPES[self.protocol](self.stream, edge)

    def choose_switch_interval(self) -> float:
        now, generator = time.monotonic(), self.stream.generator
        for fault_time in self.fault_times:
            if fault_time - now > MIN_DIRECTED_SWITCH_INTERVAL_S:
                return fault_time - now + generator.uniform(*DIRECTED_SWITCH_OFFSET_RANGE_S)
        return generator.uniform(*SWITCH_INTERVAL_RANGE_S)

    async def run_sessions(self) -> None:
        cause = "start"
        while True:
            session = self.create_session()
            task = self.tasks.create_task(session.run_session(cause))
            if self.has_concurrent_start:
                self.start_concurrent_publishers()
            await asyncio.wait([session.failure], timeout=self.choose_switch_interval())
            cause = "switch"
            if session.failure.done():
                asyncio.get_running_loop().call_later(OLD_SESSION_LIFETIME_S, task.cancel)
                self.edges.record_failure(session.edge)
                cause = "failure"
                if session.failure.result().startswith(FINAL_REASONS):
                    self.start_broadcast()
                    cause = "superseded"
                await asyncio.sleep(RETRY_DELAY_S)
            elif isinstance(session, LibrarySession) and self.stream.generator.random() < 0.7:
                await self.end_broadcast(session, task)
            else:
                self.replace_session(session, task)

    async def end_broadcast(self, session: LibrarySession, task: asyncio.Task[None]) -> None:
        session.is_ending, start_time = True, time.monotonic()
        asyncio.get_running_loop().call_later(OLD_SESSION_LIFETIME_S, task.cancel)
        try:
            await asyncio.wait([session.failure], timeout=END_TIMEOUT_S)
            await asyncio.sleep(self.stream.generator.choice(IDLE_DURATIONS_S))
        finally:
            self.stream.recorder.write_event("idle", start_time=start_time)
        self.start_broadcast()

    def replace_session(self, session: PublisherSession, task: asyncio.Task[None]) -> None:
        """Close `session` or leave it sending or silent."""
        behavior = self.stream.generator.choice(("sending", "sending", "silent", "closed"))
        session.is_silent = behavior == "silent"
        lifetime_s = 0 if behavior == "closed" else OLD_SESSION_LIFETIME_S
        asyncio.get_running_loop().call_later(lifetime_s, task.cancel)
        if isinstance(session, NativeSession):
            if self.stream.generator.random() < 0.5:  # The same device on another network.
                session.stop_segmenting()
                return
            self.tasks.create_task(self.claim_with_obsolete_ticket(session.broadcast))
        self.start_broadcast()

    async def claim_with_obsolete_ticket(self, broadcast: Broadcast) -> None:
        """Reconnect a replaced device, which must not take the stream back."""
        await asyncio.sleep(OBSOLETE_CLAIM_DELAY_S)
        obsolete_broadcast = Broadcast(broadcast.ticket, broadcast.attempt_count)
        session = NativeSession(self.stream, self.edges.choose_edge(), obsolete_broadcast)
        session.is_segmenting = False
        task = self.tasks.create_task(session.run_session("obsolete"))
        asyncio.get_running_loop().call_later(OLD_SESSION_LIFETIME_S, task.cancel)
