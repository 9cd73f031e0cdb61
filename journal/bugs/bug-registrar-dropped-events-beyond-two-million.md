# A registrar dropped events beyond 2 million

**Found by** a review of [the limit of 1 million](bug-registrar-drops-unlogged-events.md).

**Symptom.** Starts and ends were dropped after a million failovers without a quorum of the event log, or behind a stalled storage thread.

**Cause.** A stalled thread reports no backlog, so tickets were still issued, and each failover is a fact of its own.

**Fix.** No fact is dropped. The control thread counts the facts that the storage thread has not received, and issues no ticket from 2 million.
From that many in the log's backlog, the adjacent sessions of one broadcast share a fact.

**Cost.** The backlog can exceed 2 million by two facts for each running broadcast and each resumption after an end.

**Tests.** `EventBacklogTest.StalledMembersLoseNoEventBeyondTwiceTheLimit`, which was an expected failure; `EventReplicaTest.FailoversBeyondTwiceTheLimitDisplaceNoEvent`.
