# A registrar drops events beyond 1 million that wait for a quorum

Found by a review of the bounded tables.

**Symptom.** While the event log has no quorum and the cell has one, starts and ends wait in memory. After about 500,000 broadcasts, further ones get no events unless another member has kept them.

**Open.** Neither remedy is built. Pushing back means refusing the region's new publishers until the log has a quorum again. Spilling must keep the order of each stream, for which a round compares the members' waiting facts in memory,
and it does not help if a full disk is what has stopped the log.

**Test.** `KnownIssueKeepsEveryFactThatWaitsForAQuorum`.
