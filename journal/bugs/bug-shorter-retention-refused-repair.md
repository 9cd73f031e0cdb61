# A store with a shorter retention refused the only possible second copy

Known from the documents of release 0.4.0.

**Symptom.** After a disk replacement, recordings older than that store's `retention_s` kept one copy.

**Cause.** A store refused a repair copy beyond its age, although it keeps such a copy of its own if nobody can replace it.

**Fix.** If every store refuses, repair offers the copy with a minimum age of 0, which is a valid lower bound. Still open: stores without room under `retention_bytes`, which could only exceed that limit or delete newer recordings.

**Cost.** A second round of requests for extents that no store takes.

**Tests.** `RetentionTest.StoreWithAShorterAgeTakesTheSecondCopyIfNoOtherCan`; `KnownIssueRestoresTheSecondCopyIfNoStoreHasRoomForIt`.
