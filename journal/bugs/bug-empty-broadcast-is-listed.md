# A broadcast without a segment is listed

**Found by** independent testing of the fixes to recordings.

**Symptom.** The list of broadcasts had an accepted publisher with `segment_count` 0, whose replay was 404.

**Cause.** The catalog now has a broadcast from its acceptance, and the list omitted only finished empty ones.

**Fix.** It omits every broadcast without a segment.

**Cost.** None.

**Test.** `BroadcastListTest.OmitsARunningBroadcastWithoutASegment`.
