# An RTMP acknowledgement destroyed the end of a broadcast

Found by independent testing of live media under faults. ffmpeg exited with 0 on a slow uplink, but its last 7 frames
and its `FCUnpublish` never arrived.

**Cause.** The edge acknowledged every 2.5 MB unasked. A closed socket answers data with a reset and drops its send
queue.

**Fix.** Only a peer that sets a window gets acknowledgements, as RTMP specifies. The peer bandwidth, which some clients
echo as their window, is 2 GiB. A client that asks for acknowledgements and closes without waiting is still exposed.

**Test.** `RtmpConnectionTest.SendsNoAcknowledgementToPublisherThatSetsNoWindow`.
