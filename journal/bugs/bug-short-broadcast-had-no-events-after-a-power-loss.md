# A broadcast that ended just before a power loss had no events

**Found by** a review of [the starts that a power loss erases](../events.md#starts-that-a-power-loss-erases).

**Symptom.** If its start was not yet in a synced log when all voters lost power, an ended broadcast got no events.

**Cause.** A cold start presumes the start only of a session that has not ended.

**Fix.** The stored end says that the session was accepted. A cold start repeats the facts of those that started within 60 s of the last such start on the disk, and the log discards what it has. Starts of over 24 h ago are left out, since the log may have forgotten their ids.

**Cost.** None in normal operation: the mark is part of the end's commit.

**Open.** An entry has one epoch, so a stop or a successor within the same interval still erases the evidence. Keeping it needs a second durable queue of facts in the registrar's commits, with a confirmation from the log, which was not built. If the voters lose their disks, no node has the fact.

**Tests.** `BroadcastEventTest.PowerLossOfAllNodesAfterAnUnloggedEndLosesNoEvent`.
