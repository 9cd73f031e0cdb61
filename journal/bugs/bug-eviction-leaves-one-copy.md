# One store's retention left a segment with one copy

**Found by** a review of the documents, and reproduced by independent testing of client histories.

**Symptom.** `retention_bytes` or a short `retention_s` on one holder deleted its copy. The other holder went on listing the
acknowledged segment, and did not repair it although other stores had room.

**Cause.** The deleting store told only the index. At its next hourly verification the other holder got `STATUS_EXPIRED`, which
ended the extent's repair.

**Fix.** A deletion is reported to the other holders like a lost copy, and `STATUS_EXPIRED` excludes only that store. A store
refuses every age that it has evicted, so it takes an extent at most once, and repair cannot loop. A deletion at an age beyond the
receiver's own `retention_age` starts no repair; otherwise each restart, which delays a node's uptime, would copy 72 h of data again.

**Cost.** Eviction causes repair traffic while some store in another region keeps older data.

**Tests.** `RepairTest.ReplacesCopyThatOneStoresRetentionDeletes` and
`StopsCopyingWhenEveryStoreHasEvictedTheExtentAndResumesWhenOneHasRoom`. The earlier size limit test required the single copy; it now
requires exactly one repair, to another store.
