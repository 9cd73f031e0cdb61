# A broadcast was dated by the restart of its edge

Found by independent testing of the control API and of client histories.

**Symptom.** If the edge failed in the first segment and returned after 20 s, `started_at` was 20 s late.

**Cause.** The start was derived from the time at which the first segment was submitted.

**Fix.** The ingest node commits the start time at the acceptance. The old estimate remains if that commit fails and the node restarts.

**Cost.** One more write of the catalog for each session.

**Tests.** `ReplicationTest.BroadcastStartsAtItsAcceptanceAlthoughItsEdgeFailsBeforeTheFirstSegment`.
