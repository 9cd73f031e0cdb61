# `started_at` was late for a recording that spanned the upgrade from 0.3.1

**Found by** a review of the recordings' listing.

**Symptom.** It was the time of the broadcast's first session at an upgraded edge.

**Cause.** The catalog keeps the earliest time of any session, and release 0.3.1 stores none.

**Fix.** A later session states no time if its start nonce shows that the broadcast began beside that release. Unless an upgraded edge had the first session, `started_at` is `null`, as for that release's other recordings.

**Cost.** So it is for a broadcast whose first attempt failed during that upgrade.

**Tests.** `ReplicationTest.ResumedBroadcastThatMayHaveStartedUnderAnEarlierReleaseHasNoStartTime`.
