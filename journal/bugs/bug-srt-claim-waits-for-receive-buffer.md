# An SRT claim waited for the receive buffer

The expired first keyframe was found by [the audit](../audit.md). The discarded file was a lead of independent testing.

**Symptoms.** With a round trip of 340 ms to the quorum, viewers missed the first group of pictures. A file that ffmpeg sent without `-re` was
discarded whole, although the caller lingered for 1 s.

**Cause.** A claim needs a packet that the caller sent after the ticket was read. Only a frame that had left the receive buffer counted, so the first
keyframe was two quorum round trips old at the acceptance. The margin for the path was libsrt's initial guess of 100 ms, in which a file is sent.

**Fix.** `SrtPacketFilter` dates every packet as it arrives, acknowledgements and the shutdown included, and the margin is the measured round trip.
If the ticket took 100 ms or more, the claim starts that long before the first media is released.

**Cost.** That early claim precedes the check of the codecs, as RTMP's does: a caller with unusable media then supersedes a running broadcast.
Each connection is polled every 10 ms until its claim.

**Still open.** The keyframe expires if two quorum round trips and the path to the viewer exceed the latency plus the deadline
(`srt_first_keyframe_expires`).

**A caller that closes before its ticket is read** could not be told from an abandoned one, and was discarded. The packet after the ticket only shows that no
publisher with a lower generation started after the caller left. The registrars now show the same: each reports how long the name has had no request of
another start. If that covers the connection, the edge claims and records. The cost is an optional protocol field and 8 bytes per name.
A registrar that has just recovered, or runs 0.3.0, has no such knowledge, and the media is still discarded with a warning (`srt_early_close_discards_media`).
Recording it without a claim would put a finished generation after a running broadcast, and so end that playlist.

**Tests.** `test_first_keyframe_outlasts_claim_at_distant_quorum`, `test_file_that_is_sent_at_once_is_recorded`, `test_caller_that_closes_before_its_ticket_is_recorded`.

**Since replaced.** The relay now [answers the handshake after the ticket](../srt-ingest.md#a-receiver-without-a-delivery-schedule), which closes both open cases.
