# A viewer without a first frame was told of no loss at the end of a broadcast

**Found by** independent testing of live delivery.

**Symptom.** A viewer whose edge was paused or cut off during a whole broadcast got `overdue`, `idle` and `ended`, and no gap.

**Cause.** Every report of a session's end needed the viewer's position.

**Fix.** A viewer without one gets a gap of unknown length if its edge learns of the end after the time of a timely join, unless the edge has every frame or a watermark shows that there was none. The first version needed the session's last sequence number, and failed on real relays: the ended state can arrive without it.

**Cost.** A viewer that joins a cut-off edge also gets the gap if the broadcast had ended before the join.

**Tests.** `SubscriptionTest.ReportsABroadcastThatIsLostUpToItsEndBeforeTheFirstFrame`, `ReportsABroadcastThatHasEndedUnseenWithAnUnknownEnd` and `ReportsNoLossOfASessionThatWasSilentSinceTheJoin`.
