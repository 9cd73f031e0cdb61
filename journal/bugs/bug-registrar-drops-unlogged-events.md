# A registrar dropped events beyond 1 million that waited for a quorum

Found by a review of the bounded tables.

**Symptom.** While the event log has no quorum and the cell has one, starts and ends wait in memory. After about 500,000 broadcasts, further ones got no events unless another member had kept them.

**Cause.** Nothing told the registrar that its log took no more.

**Fix.** From 1 million waiting facts, a registrar answers no request for a ticket. It does not refuse, so one member's backlog stops nothing while the others are a quorum. Every quorum that votes for such a broadcast has one of those, which keeps its facts. A second million is left for the ends and failovers of running broadcasts.

**Not chosen.** Spilling must keep the order of each stream, for which a round compares the members' waiting facts in memory, and it does not help if a full disk is what has stopped the log.

**Open.** A stalled storage thread reports no backlog, and failovers are not held back. Either can still pass the second million.

**Cost.** No new broadcast starts in a region while a quorum of its registrars has that backlog. The limit of its memory has doubled.

**Tests.** `EventBacklogTest`; `EventReplicaTest.ReportsAFullBacklogAndKeepsTheFactsOfRunningBroadcasts`.
