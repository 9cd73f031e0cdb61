# With a size limit, repair never completed

**Found by** independent testing of storage.

**Symptom.** `single_region_segments` never returned to 0, so no node could be removed by the documented procedure. No repair report was
sent either, so without an index quorum every listing failed after repaired losses.

**Cause.** The repair of evicted copies left each extent that every other store refuses in that count.

**Fix.** Such segments have their own count, `unrepairable_segments`, which `zephyr status` shows. A repair report names those whose
other copy may be at the absent store, so only their streams fail.

**Cost.** Eviction still causes repair traffic: an extent moves on to each store that keeps older data, at most once. With over 64 named extents
a store still withholds its report.

**Tests.** `RepairTest.StopsCopyingWhenEveryStoreHasEvictedTheExtentAndResumesWhenOneHasRoom`;
`ListingCheckTest.ListsWithoutQuorumAfterSizeLimitsLeftManySoleCopies` and `FailsWithoutQuorumOnlyForTheStreamThatEveryStoreRefused`.
