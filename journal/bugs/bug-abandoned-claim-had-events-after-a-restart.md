# An abandoned claim had events after a restart of its cell

**Found by** a review of [the fix for starts that a power loss erases](../events.md#starts-that-a-power-loss-erases), of which it is a regression.

**Symptom.** A publisher gave up before its acceptance, and the cell's quorum restarted within 12 s. The broadcast got a start and an end.

**Cause.** The release was not stored, so the disks were as after an acceptance.

**Fix.** The entry stores that its epoch was never accepted, and the edge repeats the release until that is synced. The members merge the mark in a recovery.
A registrar that has known an earlier attempt of the broadcast without that mark does not set it, since that attempt's start may be unlogged.

**Cost.** One more write for each abandoned claim, and one byte for each name in memory.

**Tests.** `BroadcastEventTest.ClaimThatIsReleasedJustBeforeARestartOfTheCellHasNoEvents`, which was an expected failure; `ReleaseOfAnUnacceptedAttemptHidesNoEarlierAcceptance`.
