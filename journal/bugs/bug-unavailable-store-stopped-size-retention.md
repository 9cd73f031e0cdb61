# One dead or full store without a size limit stopped all acknowledgements

Found by independent testing of the recordings. It was a regression of [an unreleased fix](bug-full-stores-deleted-instead-of-moving.md).

**Symptom.** Three full stores refused writes while a fourth node, which had no `retention_bytes` and no segment, was dead or out of space. 29 of 50 segments were acknowledged.

**Cause.** A trim by size waited for any store without a limit, however long it had been unavailable.

**Fix.** The wait ends once that store has been absent or unwritable for `replacement_delay`. If a dry run shows that the holders' policies allow the trim, the full store accepts writes meanwhile. Without the dry run, it also exceeded its limit for recordings that it could never delete.

**Cost.** A full store can exceed its limit for 30 s. After a longer outage of the store that had room, it deletes its oldest recordings if all their holders have a limit.

**Tests.** `MixedSizeLimitTest.DeadOrFullStoreWithoutALimitStopsNoWrites` and `FullStoreWaitsForAnAbsentStoreWithoutALimit`.
