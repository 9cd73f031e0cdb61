# A rollback deleted new recordings

**Found by** independent testing of operations.

**Symptom.** After an upgrade from 5e72855, a recording and a rollback, both copies were deleted at a quarter of `retention_s`.

**Cause.** The upgrade ignores the version 1 uptime and resumes at the newest segment, but left the old, higher value in place. The
old release then aged every newer segment by the difference.

**Fix.** Each checkpoint writes both keys, and the first is written as soon as the node has a segment. Deleting the old key would have moved the same fault
to the next upgrade.

**Test.** `RepairTest.ReplacesStaleUptimeOfVersion1AtFirstSegment`.
