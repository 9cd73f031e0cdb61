# A longer route or a repairable loss made a site unavailable

Found by independent testing of the first version of [`PathAssessor`](../late-paths.md). After a site's only link went from 10 to 70 ms, the site answered 503 for good, although its longest path
took 305 ms. At a steady loss of 25% it did so several times per minute.

**Cause.** A link's queue counted in both directions. A delayed node kept its earlier base delay, and skipped the test for lateness. The cost of a loss had a step at 30%, within the noise of its estimate.

**Fix.** Only a host's queue counts twice. The test for lateness always applies, with a margin of 25 ms, and the base delay follows the channel's. The cost of a loss rises from 35 to 60%.

**Cost.** A two-way queue of under 350 ms counts as a new route after 5 to 10 minutes. At a loss of 50%, one cell of the sweep stalls the picture for 1.3 s.

**Tests.** `PathAssessmentTest`: `OnlyAHostsQueueCountsInBothDirections`, `FaultEndsOnceFramesAreInTime`, `FaultEndsWithTheRiseOfTheBaseDelayUnlessALinkAloneIsLate`, `NoiseOfARepairableLossIsNoFault`.
