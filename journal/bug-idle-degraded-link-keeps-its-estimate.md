# An idle degraded link keeps its low estimate (open)

Found by varying the seeds of the simulated `gray-failures`. Up to 15 s after a link's capacity had returned, it shed streams that moved to it.

**Cause.** The estimate had room for about one stream, so no load could disprove it, and padding started only with the shedding.

**Tried.** Padding while such a link is under half full took the runs with a stall over 1 s from 7 to 2 of 64. But independent testing showed that it cost a
30% full link with a short queue and a round trip of 250 ms up to 2.9% of its frames, for as long as the link stayed slow. A limit of 5% still stalled
viewers for up to 2.4 s in four of five real runs, probably because the rising estimate lowers the utilization. We undid the change.

**Test.** `TransitFailureTest.KnownIssueDegradedLinkThatFitsNoStreamNoticesItsRecovery`, expected to fail.
