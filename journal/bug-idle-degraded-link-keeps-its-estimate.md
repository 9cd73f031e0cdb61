# An idle degraded link keeps its low estimate

Found by varying the seeds of the simulated `gray-failures`. Up to 15 s after a link's capacity had returned, it shed streams that moved to it.

**Cause.** The estimate had room for about one stream, so no load could disprove it, and padding started only with the shedding.

**Fix.** A degraded link also sends padding while it is under half full. Runs with a stall over 1 s fell from 7 to 2 of 64.

**Cost.** Padding on such a link for as long as it stays slow.

**Test.** `TransitFailureTest.DegradedLinkThatFitsNoStreamNoticesItsRecovery`.
