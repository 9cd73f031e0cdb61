# A removal after a recent failure dropped the last copy

Found by independent testing of the operator procedures. One site failed, and another was removed before the repair: 9 of 18 acknowledged segments were gone, and every node showed `0 only in this region`.

**Cause.** Only a new version set the flag that the planner checked, and only the start of a change checked it. The catalog skipped holders that had left the topology.

**Fix.** A removed node stays until it reports no last copy, and makes those copies at once; see [the handover](../node-handover.md). The catalog counts acknowledged segments that no node of the topology has.

**Cost.** A removal lasts until those copies are made, and that of a stopped node takes 2 s and one version more.

**Test.** `ChangeSafetyTest.KeepsARunningNodeUntilItHasHandedOverItsSegments` and `KeepsANodeThatStopsWithALastCopyUntilTheChangeIsForced`, `LeavingStoreTest.CopiesASegmentOfAFailedHolderBeforeTheReplacementDelay`, `UnreachableSegmentTest.CountsSegmentsOf*`.
