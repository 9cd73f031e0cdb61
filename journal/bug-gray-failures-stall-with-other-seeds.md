# The simulated gray failures stall viewers with other seeds

**Found by** a developer who varied the seed of `FailureScenarioTest`.

**Symptom.** `gray-failures` keeps the bound of 1 s with its seed 1. With seeds 2, 3, 4 and 5, the longest stalls are 2.7, 1.2, 6.1 and 2.5 s.
With each, no stall exceeds 500 ms until the transit relay `fra` pauses for 300 ms at 69 s, and one exceeds 1 s by 73 s.
With seeds 4 and 5, longer ones follow its pause of 2 s at 75 s.

**Cause.** Not traced, and not tried on real processes. The bug is open.

**Test.** Expected failure: `GrayFailureScenarioTest.KnownIssueStallsUnderOneSecondAfterShortTransitPause`, with seed 2.
