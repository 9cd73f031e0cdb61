"""Plays over WHEP with aiortc, in any network namespace.

Usage: whep_client.py URL FRAME_COUNT
Prints the SDP answer, and exits with code 0 once FRAME_COUNT video frames have been decoded.
"""

import asyncio
import sys
import urllib.request

from aiortc import RTCConfiguration, RTCPeerConnection, RTCSessionDescription

TIMEOUT_S = 30


async def play_stream(url, frame_count):
    peer = RTCPeerConnection(RTCConfiguration(iceServers=[]))
    receiver = peer.addTransceiver("video", "recvonly").receiver
    try:
        await peer.setLocalDescription(await peer.createOffer())
        offer = peer.localDescription.sdp.encode()
        request = urllib.request.Request(url, offer, {"Content-Type": "application/sdp"})
        answer = urllib.request.urlopen(request).read().decode()
        print(answer)
        await peer.setRemoteDescription(RTCSessionDescription(answer, "answer"))
        for _ in range(frame_count):
            await receiver.track.recv()
    finally:
        await peer.close()


if __name__ == "__main__":
    asyncio.run(asyncio.wait_for(play_stream(sys.argv[1], int(sys.argv[2])), TIMEOUT_S))
