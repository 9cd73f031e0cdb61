"""WHIP and WHEP clients on aiortc, for relays on the loopback interface."""

import asyncio
import contextlib
import types
from pathlib import Path

import aiortc.rtcrtpreceiver
from aiortc import RTCPeerConnection
from aiortc.contrib.media import MediaPlayer

from ..stream_context import EdgeSelector, StreamContext
from ..webrtc_peer import create_peer, negotiate_session

# The synthetic frames are not decodable.
aiortc.rtcrtpreceiver.get_decoder = lambda _: types.SimpleNamespace(decode=lambda _: [])

DELETE_PROBABILITY = 0.5
POLL_INTERVAL_S = 0.2


async def run_session(stream: StreamContext, peer: RTCPeerConnection, protocol: str) -> None:
    edge, carrier = EdgeSelector(stream).choose_edge(), stream.choose_carrier("http")
    path = f"/live/{stream.name}/{protocol}"
    if protocol == "whip":
        path += f"?token={stream.deployment.create_publish_token(stream.name).decode()}"
    resource = await negotiate_session(peer, edge, carrier, path)
    try:
        while not any(
            getattr(row, "packetsSent" if protocol == "whip" else "packetsReceived", 0)
            for row in (await peer.getStats()).values() if row.type != "transport"
        ):
            await asyncio.sleep(POLL_INTERVAL_S)
        stream.recorder.write_event("media")
        await asyncio.Future()
    finally:
        if stream.generator.random() < DELETE_PROBABILITY:
            await carrier.send_request(edge, "DELETE", resource)


async def publish_whip(stream: StreamContext, clip: Path) -> None:
    player = MediaPlayer(str(clip), decode=False)
    with contextlib.ExitStack() as cleanup:
        async with create_peer() as peer:
            for track in (player.video, player.audio):
                cleanup.callback(track.stop)
                peer.addTransceiver(track, "sendonly")
            await run_session(stream, peer, "whip")


async def watch_whep(stream: StreamContext) -> None:
    async with create_peer() as peer:
        for kind in ("video", "audio"):
            peer.addTransceiver(kind, "recvonly")
        await run_session(stream, peer, "whep")
