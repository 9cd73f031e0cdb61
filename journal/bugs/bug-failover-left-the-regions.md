# After a failover, a broadcast was stored outside its regions

Found by independent testing of the catalog.

**Symptom.** 8 of 21 segments of a broadcast that was limited to one region stayed in another.

**Cause.** A resumed session ignored the limit in the reply to its fence. One whose edge chooses the boundaries did not ask at all, and the catalog had no limit before the first segment.

**Fix.** The limit is committed at the acceptance, and every resumed session reads it before it stores a segment.

**Cost.** One more write of the catalog for each session. Without a quorum, the segments of any resumed session wait in the spool.

**Tests.** `RegionLimitTest.LimitAppliesToTheFirstSegmentOfAResumedSession`.
