# Adding a region hides reported losses

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** With one region, a replaced disk loses 7 of 14 segments, and `zephyr replay` exits with 1. After a region is added, it reports no loss and exits with 0.

**Cause.** `check_extent` uses `stored_segments` only while the topology has one region.

**Open.** No fix has been tried, for lack of time. Dropping that condition needs tests that retention and repair with two regions then report no false loss.

**Test.** `AddedRegionLossTest.KnownIssueStatesLossOfASoleCopyAfterARegionIsAdded`.
