# A registrar with millions of names aborted at every boot

Found by independent testing of the limits.

**Symptom.** With 4.5 million names, the watchdog ended a restarted registrar just before it had recovered. The limit is 20 million.

**Cause.** The end of a recovery walked the whole table twice in one iteration of the control thread, and its start once, at 1.4 s per million names.

**Fix.** No iteration visits more than one batch.

| Table | Was | Now |
| --- | --- | --- |
| Entries: confirmations of the last recovery | Cleared one by one | Each has the number of its recovery |
| Entries: sessions without a holder | Searched after the recovery | Tracked from the load on; their timeouts restart lazily |
| Entries: epochs that the others have deleted | One walk | 2,048 every 10 ms before the first vote, and only if names have been deleted |
| Entries: void tickets of a sole member | One walk | Only the holders |
| Entries: pages, imports, commits, deletions | Batches | The same, of at most 8,192 |
| Epochs that await a quorum in a cold start | A hash table | A B-tree, freed in batches |
| Merged keys that await their commit | Checked at once | 8,192 at a time |
| An edge's requests that time out | All at once | 1,024 at a time |
| Holders, and an edge's requests at a new grant or membership | One pass over the running sessions | The same; not measured |

The directory and the revocation log already work in batches, and the catalog and the event log are on disk. By reading, the repairer and the store still visit every extent in one iteration of the storage thread when a peer or the disk fails.

**Measurement.** Four relays on three shared cores, 17.9 million names, and a stream of 20 frames per second at each running relay; one run. Deletion starts at 18 million, so the run did not cover it.

| Step | Duration | Longest wait for a frame |
| --- | --- | --- |
| Restart of a member | 159 s, of which 61 s load the disk before the relay listens | 0.08 s |
| Replacement of a member by an empty node | 195 s | 0.14 s |

**Tests.** `LargeTableTest`.
