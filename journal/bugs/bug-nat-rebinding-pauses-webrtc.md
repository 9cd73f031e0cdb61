# A new NAT port paused WebRTC for seconds

**Found by** a UDP proxy that changes the source port of Chromium's sessions. The picture paused for 2 s (WHIP) and for 3 to 5 s (WHEP).

**Cause.** Only an ICE check could introduce an address, and only a nomination could select it. Chromium checks every 2.5 s, and does not know that its port has changed.

**Options.** SRTP has no connection id. The SSRC would identify a publisher, but Chromium's receivers all report as source 1. So each session of the datagram's host tries
to authenticate it, at most 32 per datagram and the next 32 for the next one. An authentic packet selects its source; replays are refused, so a copy cannot.

**Result.** In three runs of four rebindings: 0.07 to 0.12 s for the publisher, and 0.06 to 0.25 s for the viewer.

**Limit.** The edge cannot reach a viewer before it sends something. Transport feedback follows within 100 ms if a packet has arrived since the last one. Otherwise the
next datagram is a receiver report, which libwebrtc sends every 0.5 to 1.5 s. None of the six viewer rebindings hit that case.

**Cost.** A forged datagram with the source address of a host that has sessions costs up to 32 failed authentications.

**Tests.** `WebrtcSessionTest.FollowsOnlyTheViewerWhosePortChanges` and `AddressTableTest`.
