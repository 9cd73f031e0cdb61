# Frames between two sessions were reported to no viewer

**Found by** independent testing of client histories.

**Symptom.** Six frames were missing at each `zephyr_switch_edge`, without a gap.

**Cause.** The old session is revoked before the new one is accepted, and neither numbers the frames in between.

**Fix.** The viewer's edge reports a gap of unknown length when a session is followed by another one of the same broadcast. Drop notices from
the publisher would give numbers, but could not cover the frames in flight to the old edge, nor publishers of earlier releases.

**Cost.** A change of edge that lost nothing gets that report too.

**Tests.** `SubscriptionTest.ReportsUnknownGapBetweenSessionsOfOneBroadcast`.
