# A slow RTMP backlog that arrives in whole frames was played late (partly open)

A known limit of the dating of a backlog. After a pause of the edge, a publisher behind a proxy with 8% of spare capacity had its frames played seconds late.

**Cause.** The edge took a sender for catching up only if its delay fell by 300 ms in 3 s, to exclude the 5% by which ffmpeg paces itself faster.

**Fix.** 200 ms in 3 s suffice. **Cost.** Jitter can prolong the wait of such an ffmpeg's viewers by 3 s.

**Still open.** Under 7%, where [disconnecting the publisher was measured and rejected](../deadline-limits.md#before-the-edge).

**Tests.** `DatesBacklogThatArrivesInWholeFramesWith7PercentOfSpareCapacity`, `ResumesEncoderThatPacesItselfSlightlyFasterDespiteJitter`.
`KnownIssueDatesSlowBacklogThatArrivesInWholeFrames` had 8%, and now has 6%.
