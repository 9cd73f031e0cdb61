# A reused node id hides the lost end of a recording (open)

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** With one region, sin/2 takes the index of the failed sin/1. `zephyr replay` exits with 0 after 4 of 9 segments.

**Cause,** from reading. The holder's id answers, so `check_extent` finds no silent holder. The index names holders by node id, not by disk.

**No fix tried.**

**Test.** `KnownIssueStatesLossOfARemovedStoreWhoseNodeIdIsReused`.
