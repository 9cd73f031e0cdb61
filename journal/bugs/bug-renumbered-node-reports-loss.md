# With one region, a renumbered node's recordings reported a lost segment

**Found by** independent testing of operations; a regression of [the estimate of sole copies](bug-one-region-replay-is-shortened.md).

**Symptom.** After the removal of a middle node of a site, the recordings of the next node got 503 for 30 s, and then a lost segment that never existed.

**Cause.** The index keeps the former node id as a holder. It never answers, so the successor of the listed segments counted as missing.

**Fix.** If a listing store may have changed its id, a holder that is not in the topology accounts only for gaps, and for an extent of which no store lists anything. At first that applied to every
listing, and independent testing showed that it hid the lost end of a recording after the removal of a failed node. Each store now records since when it has had its id.

**Cost.** One optional field, and the metadata key `storage/1/node_id`. Older releases record no id, which [hid a lost end after an upgrade](bug-upgraded-store-hides-lost-tail.md).

**Tests.** `RenumberedStoreTest`.
