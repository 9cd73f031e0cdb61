# A playlist ends before the held frames are recorded (partly open)

**Found by** independent testing of [the epoch query](bug-lease-lapse-drops-held-frames.md).

**Symptom.** An RTMP publisher's edge is cut off for 7 s. It ends its playlist, which later gains 5 s.

**Cause.** The recorder ended the broadcast at the session's close, although held frames could follow.

**Fix.** It ends the broadcast after those frames. Until then the session counts as open for `replacement_delay`, and the broadcast as interrupted by the partition.

**Cost.** If the cell is lost for good, the playlist ends as late as that of any interrupted broadcast.

**Open.** Beyond the partition, the cell ends the stream after about 15 s, and the edge's last segments follow when it returns. The cell cannot tell that
edge from a dead one, so the alternatives are a playlist that never ends or the loss of those segments.

**Tests.** `SingleCopyTest.BroadcastRunsUntilItsHeldFramesAreRecordedOrTheReplacementDelayEnds`;
`KnownIssueFinishedBroadcastGainsNoSegmentWhenItsEdgeReturns`, expected to fail.
