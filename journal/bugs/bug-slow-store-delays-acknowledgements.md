# A slow disk delayed acknowledgements although another store was idle

**Found by** independent testing of the backbone.

**Symptom.** With syncs of 2 s at the second holder of 300 streams, acknowledgements fell further and further behind.

**Cause.** The window to that store shrank, and a chunk's timeout starts only when it leaves the window's queue. Each chunk was answered in time.

**Fix.** A segment that has been queued for 5 s goes to another store, and its session follows. It moves once, because every queue is slow if the
ingest node's own link is the limit.

**Cost.** One timer for each remote copy. A large backlog spreads over more holders.

**Test.** `ReplicationTest.MovesQueuedSegmentsFromSlowStoreToAnother`.
