# A late proposal replaced a segment that had a position

**Found by** the simulator, with seed 4001880 of `d6d3aded`.

**Symptom.** A playlist entry of 500 ms became one of 150 ms with the same id.

**Cause.** Two versions of the segment existed after an edge's fault. A member had read one from a store's inventory, without a ballot, after the other's proposer had finished its prepare phase. A listing spread the first and committed its position, ignoring the promise. The proposer's accept then won by its ballot. A member stores an entry that it refuses, so an entry at a write quorum is not always a chosen one.

**Fix.** If a read or the merge shows a higher promise for the id, the entry is committed with a new ballot before it gets a position. If other bytes have won, the listing commits nothing, and the next one has those.

**Not covered.** A fence does not have that effect, or every entry from before a failover would cost two more round trips. Its owner writes only a native publisher's segments, which are the same at every edge.

**Cost.** Two round trips for such an entry.

**Tests.** `InterruptedProposalTest.LateAcceptReplacesNoEntryThatAListingHasSpread` and `LateAcceptReplacesNoEntryThatArrivedAfterItsPromise`.
