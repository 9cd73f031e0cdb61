"""An aiortc peer connection to a relay, and its WHIP or WHEP request."""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator

import aioice.ice
import aiortc
from aiortc import RTCConfiguration, RTCPeerConnection, RTCSessionDescription

from .carrier import Carrier
from .deployment import Node

# aioice omits the loopback address from its candidates.
list_host_addresses = aioice.ice.get_host_addresses
aioice.ice.get_host_addresses = lambda **options: list_host_addresses(**options) or ["127.0.0.1"]


@contextlib.asynccontextmanager
async def create_peer() -> AsyncIterator[RTCPeerConnection]:
    peer = RTCPeerConnection(RTCConfiguration(iceServers=[]))
    try:
        yield peer
    finally:
        await asyncio.shield(peer.close())


def handle_task_exception(loop: asyncio.AbstractEventLoop, context: dict[str, object]) -> None:
    """Ignore the error of aiortc's connection task for a peer that is closed while it connects."""
    if not isinstance(context.get("exception"), aiortc.InvalidStateError):
        loop.default_exception_handler(context)


async def negotiate_session(
    peer: RTCPeerConnection, edge: Node, carrier: Carrier, path: str
) -> str:
    """Post the offer to `path`, and return the path of the session's resource."""
    await peer.setLocalDescription(await peer.createOffer())
    header, answer = await carrier.send_request(edge, "POST", path, peer.localDescription.sdp)
    await peer.setRemoteDescription(RTCSessionDescription(answer.decode(), "answer"))
    return "/".join([path.partition("?")[0], re.findall(r"Location: \S*?([^/\s]+)\r", header)[0]])
