# A restored log file made a relay delete its newer recordings

**Found by** independent testing of storage.

**Symptom.** A log file from a relay's previous disk was added to `segments/`. The recordings on the new disk were deleted at the next start.

**Cause.** The start-up scan raised the uptime to that of any record, which aged all the others.

**Fix.** A checkpoint is written with the first segment. With a checkpoint, a later record is dated to the boot and the clock stays. Only a
node without one, after an upgrade or a loss of its metadata, still resumes at its newest record.

**Cost.** Each restart delays deletion by up to 60 s, the checkpoint interval. A restored file is kept for `retention_s` from the latest boot.

**Tests.** `RepairTest.RecordFromDiskWithHigherUptimeAgesNoOtherRecord` and `RetentionResumesAtNewestSegmentAfterLossOfMetadata`.
