# A restore revived a deleted broadcast

Found by independent testing of the catalog.

**Symptom.** After a restore of all members, a broadcast was served again, although a store that had erased it was spared.

**Cause.** Only the holders that the restored record named were asked for their deletions.

**Fix.** The inventory that an unsettled shard pulls from every node includes that store's trim points.

**Cost.** After a restart of a quorum, its members merge up to 65,536 further values from each store, in all. Not measured.

**Tests.** `DeletionTest.StoreThatTheRestoredCatalogDoesNotNameKeepsTheDeletion`.
