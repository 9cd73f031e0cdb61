# A restart of the holder with the longest retention deleted its recordings

Found by independent testing of the catalog.

**Symptom.** With `retention_s` 8, 16 and 0 at three sites, a restart of 25 s at the third deleted all 120 acknowledged segments.

**Cause.** The trimmer skipped an absent holder if two others were reachable. The holders include stores that have erased their copies, so those counted as its replacement.

**Fix.** The policy of every holder in the topology applies; see [the design](../erasure-on-proof.md). A running holder that the local topology lacks, which was skipped too, now prevents the trim.

**Cost.** A node that is lost for good holds back trims until it is removed, if its policy is longer than the others' or unknown.

**Tests.** `RetentionTest.FormerHoldersDeleteNothingWhileTheArchiveIsDown`, `ReplacedHolderKeepsItsPolicyUntilItLeavesTheTopology` and `PolicyOfAHolderThatTheLocalTopologyLacksApplies`.
