# After restarts, the rest of a deleted broadcast was written to disk

Found by independent testing of the control API and of client histories.

**Symptom.** A store held up to 16 s of a running broadcast whose deletion had been confirmed.

**Cause.** The deletions that a node refuses were only in memory, and only a request added one.

**Fix.** They are on disk. A resumed session and a verification add those of the catalog, and a node sends no segment of them.

**Cost.** A metadata write at every node for each deletion.

**Tests.** `DeletionTest.RestOfADeletedBroadcastReachesNoDiskAfterRestarts`.
