"""Keeps a stream published: reconnects after failures, and switches publishers at random."""

import asyncio

from .native_publisher import Broadcast, NativeSession
from .publisher_session import PublisherSession
from .rtmp_publisher import RtmpSession
from .stream_context import EdgeSelector, StreamContext

SWITCH_INTERVAL_RANGE_S = (8.0, 50.0)
RETRY_DELAY_S = 0.01
# How long a replaced session stays connected, unless the edge closes it.
OLD_SESSION_LIFETIME_S = 10.0
OBSOLETE_CLAIM_DELAY_S = 3.0


class Broadcaster:
    def __init__(self, stream: StreamContext, tasks: asyncio.TaskGroup) -> None:
        self.stream = stream
        self.tasks = tasks
        self.edges = EdgeSelector(stream)

    def create_broadcast(self) -> Broadcast | None:
        """Return None for an RTMP publisher, which keeps no state between connections."""
        is_rtmp = self.stream.uses_rtmp and self.stream.generator.random() < 0.7
        return None if is_rtmp else Broadcast()

    async def run_sessions(self) -> None:
        broadcast, cause = self.create_broadcast(), "start"
        while True:
            edge = self.edges.choose_edge()
            session = (
                NativeSession(self.stream, edge, broadcast)
                if broadcast else RtmpSession(self.stream, edge)
            )
            task = self.tasks.create_task(session.run_session(cause))
            interval_s = self.stream.generator.uniform(*SWITCH_INTERVAL_RANGE_S)
            await asyncio.wait([session.failure], timeout=interval_s)
            if session.failure.done():
                asyncio.get_running_loop().call_later(OLD_SESSION_LIFETIME_S, task.cancel)
                self.edges.record_failure(edge)
                cause = "failure"
                if session.failure.result().startswith("superseded"):
                    broadcast, cause = self.create_broadcast(), "superseded"
                await asyncio.sleep(RETRY_DELAY_S)
            else:
                broadcast, cause = self.replace_session(session, task), "switch"

    def replace_session(
        self, session: PublisherSession, task: asyncio.Task[None]
    ) -> Broadcast | None:
        """Close `session` or leave it sending or silent. Return the next session's broadcast."""
        behavior = self.stream.generator.choice(("sending", "sending", "silent", "closed"))
        session.is_silent = behavior == "silent"
        lifetime_s = 0 if behavior == "closed" else OLD_SESSION_LIFETIME_S
        asyncio.get_running_loop().call_later(lifetime_s, task.cancel)
        if isinstance(session, NativeSession):
            if self.stream.generator.random() < 0.5:  # The same device on another network.
                session.stop_segmenting()
                return session.broadcast
            self.tasks.create_task(self.claim_with_obsolete_ticket(session.broadcast))
        return self.create_broadcast()

    async def claim_with_obsolete_ticket(self, broadcast: Broadcast) -> None:
        """Reconnect a replaced device, which must not take the stream back."""
        await asyncio.sleep(OBSOLETE_CLAIM_DELAY_S)
        obsolete_broadcast = Broadcast(broadcast.ticket, broadcast.attempt_count)
        session = NativeSession(self.stream, self.edges.choose_edge(), obsolete_broadcast)
        session.is_segmenting = False
        task = self.tasks.create_task(session.run_session("obsolete"))
        asyncio.get_running_loop().call_later(OLD_SESSION_LIFETIME_S, task.cancel)
