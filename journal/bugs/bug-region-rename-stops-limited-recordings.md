# Renaming a region stopped the recordings that were limited to it

Found by independent testing of the operator's tools. 8 of 10 segments of a running broadcast were not stored, and the earlier ones were never repaired.

**Cause.** Limits name regions, and no site had that name any more.

**Fix.** The document remembers the former names of a region whose sites have moved together, and limits and tokens resolve them. A merge or a split is no rename, because it would widen or change what a limit allows.

**Test.** `RenamedRegionTest.KeepsStoringTheRecordingsThatAreLimitedToIt`, `ChangeSafetyTest.RemembersTheFormerNamesOfARegionThatKeepsItsSites`.
