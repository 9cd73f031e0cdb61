# Losses of WHIP and SRT publishers were reported in no gap

Found by independent testing of live media under faults. A simulcast publisher's outage and a loss in a session's first
keyframe each cost 2 s of video without a gap. Lost WHIP audio was a known case.

**Cause.** The counts of simulcast layers were discarded, losses counted only after the video had started, and audio
losses never.

**Fix.** All three take sequence numbers. Audio and simulcast losses are reported before the next keyframe, where a gap
interrupts no decoder. Frames after the last packet that arrived remain unknown to the edge.

**Second fix.** Without audio, the gap waited for the next keyframe, because only a published frame carried it; so did the frames that a native
publisher dropped. The ingest node now skips them in its next watermark, within 400 ms. The cost is that watermark.
`test_loss_without_audio_is_reported_before_next_keyframe` and `WatermarkTest.ReportsSkippedFramesWithoutALaterFrame` show it.

**Still open.** A WHIP session whose last packets are lost sends the edge the same packets as one that ended earlier: `DELETE` names no sequence
number, and a sender report covers only the packets before it. `KnownIssueCountsFramesAfterLastReceivedPacket` shows it.
[The options](../unreported-gaps.md#the-end-of-a-whip-broadcast) all give false gaps.

**Test.** `RtpMediaTest.CountsLossOfSimulcastLayerAtNextKeyframe`, `CountsLossOfFirstKeyframe`,
`CountsLostAudioAtNextKeyframe`, `TransportStreamTest.CountsLostAndSkippedFramesAtNextKeyframe`.
