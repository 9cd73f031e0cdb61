# Events from before the upgrade from 0.3.1 can follow later ones

**Found by** the audit; the remainder of [the first facts of a new log](../events.md#the-first-facts-of-a-new-log).

**Symptom.** If the only member with a broadcast's facts is cut off or slow for over 1 s when the log begins, its events follow those of the stream's next broadcast.

**Cause.** A voter of 0.3.1 keeps no fact, so no quorum orders them.

**Open.** We built a rule that recognizes such a broadcast by its start nonce, and drops its events once a later one is in the log. It kept the order, and was undone, because missing events are worse than late ones.
Waiting for every member would stop a new deployment's events while one site is down: the others cannot tell whether the silent one has such facts.

**Tests.** `EventReplicaTest.KnownIssueLateFactFromBeforeTheUpgradeFollowsNoLaterBroadcast`.
