# A playlist ends before the held frames are recorded (partly open)

**Found by** independent testing of [the epoch query](bug-lease-lapse-drops-held-frames.md).

**Symptom.** An RTMP publisher's edge is cut off for 7 s. It ends its playlist, which later gains 5 s.

**Cause.** The recorder ended the broadcast at the session's close, although held frames could follow.

**Fix.** It ends the broadcast after those frames. Until then the session counts as open for `replacement_delay`, and the broadcast as interrupted by the partition.

**Cost.** If the cell is lost for good, the playlist ends as late as that of any interrupted broadcast.

**Open.** Beyond the partition, the cell ends the stream after about 15 s, and the edge's last segments follow when it returns. The cell cannot tell that
edge from a dead one, so the alternatives are a playlist that never ends or the loss of those segments.

**No fix is possible.** Until the partition heals, the other nodes receive the same messages as after the edge's permanent loss, when the playlist must end within a bounded time.
A longer partition therefore ends it too, and the edge's segments are then either added or discarded. Freezing only the pinned URL at its first end is no fix either:
a native publisher that was stopped for 25 s resumed the same generation after `EXT-X-ENDLIST`, so a running broadcast's playlist would stay ended for the players that had not yet reloaded it.

**Tests.** `SingleCopyTest.BroadcastRunsUntilItsHeldFramesAreRecordedOrTheReplacementDelayEnds`;
`KnownIssueFinishedBroadcastGainsNoSegmentWhenItsEdgeReturns`, expected to fail.
