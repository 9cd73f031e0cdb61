# An SRT claim waited for the receive buffer

The expired first keyframe was found by [the audit](audit.md). The discarded file was a lead of independent testing.

**Symptoms.** With a round trip of 340 ms to the quorum, viewers missed the first group of pictures. A file that ffmpeg sent without `-re` was
discarded whole, although the caller lingered for 1 s.

**Cause.** A claim needs a packet that the caller sent after the ticket was read. Only a frame that had left the receive buffer counted, so the first
keyframe was two quorum round trips old at the acceptance. The margin for the path was libsrt's initial guess of 100 ms, in which a file is sent.

**Fix.** `SrtPacketFilter` dates every packet as it arrives, acknowledgements and the shutdown included, and the margin is the measured round trip.
If the ticket took 100 ms or more, the claim starts that long before the first media is released.

**Cost.** That early claim precedes the check of the codecs, as RTMP's does: a caller with unusable media then supersedes a running broadcast.
Each connection is polled every 10 ms until its claim.

**Still open.** The keyframe expires if two quorum round trips and the path to the viewer exceed the latency plus the deadline
(`srt_first_keyframe_expires`). A caller that closes before its ticket is read cannot be told from an abandoned one, and is discarded with a warning
(`srt_early_close_discards_media`). Recording it without a claim would put a finished generation after a running broadcast, and so end that playlist.
Not tried: withholding the handshake's reply until the ticket is read, for which the program would have to replace libsrt's `sendmsg`.

**Tests.** `test_first_keyframe_outlasts_claim_at_distant_quorum`, `test_file_that_is_sent_at_once_is_recorded`.
