# At a low frame rate, one SRT picture in 184 expired

Found by independent testing of the clients and connectors.

**Symptom.** At 1 picture per second, viewers lost a picture that exactly filled its last transport packet, and the rest of its group.

**Cause.** A video PES packet has no length, and only stuffing showed its end before the next picture.

**Fix.** A short SRT message that ends with the picture's packet shows it too, unless the sender has ever sent one within a picture.

**Tried and reverted.** We let 300 ms of audio without a video packet complete a picture of any size. Independent testing of the live path then multiplexed audio packets of 325 ms between the transport packets of pictures, as the format permits:
viewers and the recording had 61 of 250 pictures, 10 of them truncated. Also requiring 100 ms of silence would truncate such a picture at an outage. No release had this change.

**Still open** for a picture that also fills its last message, one in 1,288: its bytes are those of a picture whose rest an outage holds back. Emitting it would then deliver and record a damaged picture, and dating it by its successor would present it late. It is a gap for viewers, and is recorded.
The edge cannot ask the sender either. An answer to its acknowledgement names no data packet, so it follows a lost last packet alike, and a loss report for a packet that was never sent is a protocol error.

**Cost.** If a sender pauses for 100 ms at its first short message within a picture, that picture is truncated, and a gap follows it.

**Test.** `CompletesIdleVideoWithoutStuffingAfterFlush`, `ReportsLossAndDistrustsFlushesIfFrameContinuesAfterOne`, `EmitsNoPictureThatLongAudioPacketsInterrupt`, `KnownIssueCompletesIdleVideoWithoutStuffingOrFlush`.
