# A viewer without a first frame was told of no loss at the end of a broadcast

**Found by** independent testing of live delivery.

**Symptom.** A viewer whose edge was paused or cut off during a whole broadcast got `overdue`, `idle` and `ended`, and no gap.

**Cause.** Every report of a session's end needed the viewer's position.

**Fix.** A viewer without one gets a gap of unknown length if its edge learns of the end after the time of a timely join, unless the edge has every frame or a watermark shows that there was none. The clients do the same if their subscription was late, since the edge then takes the join for a new one.
The edge's rule alone did not fix the real case, in which the viewer reconnects after 3 s. We first blamed an ended state without its last sequence number; that case is handled too, but was not the cause.

**Cost.** A viewer that joins a cut-off edge, or needs over 1 s to find an edge, also gets the gap if the broadcast had ended before the join.

**Tests.** `SubscriptionTest.ReportsABroadcastThatIsLostUpToItsEndBeforeTheFirstFrame`, `ReportsABroadcastThatHasEndedUnseenWithAnUnknownEnd` and `ReportsNoLossOfASessionThatWasSilentSinceTheJoin`; `ViewerTest.ReportsABroadcastThatHasEndedDuringItsSearchForAnEdge`.
