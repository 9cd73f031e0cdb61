# With one region, a renumbered node's recordings reported a lost segment

**Found by** independent testing of operations; a regression of [the estimate of sole copies](bug-one-region-replay-is-shortened.md).

**Symptom.** After the removal of a middle node of a site, the recordings of the next node got 503 for 30 s, and then a lost segment that never existed.

**Cause.** The index keeps the former node id as a holder. It never answers, so the successor of the listed segments counted as missing.

**Fix.** A holder that is not in the topology accounts only for gaps, and for an extent of which no store lists anything.

**Cost.** If a node is removed with the last segments of an extent that another node began, their loss is not stated.

**Test.** `RenumberedStoreTest.StatesNoLossOfAStoreThatHasANewNodeId`.
