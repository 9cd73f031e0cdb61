# Repair stopped at a store that refused the copy

**Found by** independent testing of storage and of operations.

**Symptom.** A holder failed, and the store that repair chose had evicted newer data under `retention_bytes`. Repair never tried
another store, and the next site failure destroyed 6 of 8 acknowledged recordings.

**Cause.** `STATUS_EXPIRED` neither excluded the target nor caused a retry, and the selection is a fixed hash. Likewise, two targets
that timed out were tried in turn forever, because a store is avoided for only 5 s.

**Fix.** Repair asks a new target for its inventory before it registers the target as a holder. After one refusal it asks all
remaining stores in one round. A target to which a copy fails is excluded until every other store has been tried.

**Cost.** One more round trip before an extent is copied to a new store.

**Tests.** `RepairTest.SkipsStoresWhoseRetentionRefusesTheCopy` and `TriesEveryStoreWhenSeveralTargetsTimeOut`.
