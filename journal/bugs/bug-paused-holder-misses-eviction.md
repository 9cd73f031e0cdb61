# A paused holder never learned that it had the last copy

**Found by** independent testing of client histories.

**Symptom.** One holder evicted its copy while the other was paused for longer than `replacement_delay`. The segment kept one copy until the
hourly verification, with `single_region_segments` at 0.

**Cause.** The deleting store dropped its state once the index knew, and the paused holder returned with the same boot id.

**Fix.** After an early deletion, the store keeps its tombstone until the absent holder has been told, or the longest retention has passed.

**Cost.** A tombstone and an hourly registration for each such extent.

**Test.** `RepairTest.ReportsEarlyDeletionToHolderThatReturnsAfterReplacementDelay`.
