# Losses of WHIP and SRT publishers were reported in no gap

Found by independent testing of live media under faults. A simulcast publisher's outage and a loss in a session's first
keyframe each cost 2 s of video without a gap. Lost WHIP audio was a known case.

**Cause.** The counts of simulcast layers were discarded, losses counted only after the video had started, and audio
losses never.

**Fix.** All three take sequence numbers. Audio and simulcast losses are reported before the next keyframe, where a gap
interrupts no decoder. Frames after the last packet that arrived remain unknown to the edge.

**Still open.** Without audio, the gap waits for the next keyframe, because only a published frame carries it. Publishing a placeholder for each skipped
frame might serve; it was not tried. `KnownIssueReportsLossOfVideoWithoutAudioBeforeNextKeyframe` shows it.

**Test.** `RtpMediaTest.CountsLossOfSimulcastLayerAtNextKeyframe`, `CountsLossOfFirstKeyframe`,
`CountsLostAudioAtNextKeyframe`, `TransportStreamTest.CountsLostAndSkippedFramesAtNextKeyframe`.
