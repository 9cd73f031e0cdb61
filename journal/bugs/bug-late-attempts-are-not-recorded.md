# A publisher's attempts above 2,047 were not recorded

**Found by** a review of the documents.

**Symptom.** Where the edge chooses the boundaries, as for every publisher in a deployment with one region, a broadcast that had tried to
connect more than 2,047 times was no longer recorded.

**Cause.** Each attempt gets 2^21 of the 2^32 segment indexes.

**Fix.** Every 2,048 attempts the edge adds 1 to the start nonce of the ids and reuses the index ranges. Ids stay unique and in order.

**Cost.** A replay treats such a change of the nonce like the start of another broadcast in the same generation.

**Test.** `ReplicationTest.RecordsEdgeChosenSegmentsOfAnyAttemptInOrder`.
