# `recording.completed` omits the segments of an edge that returns

**Found by** a test of the events.

**Symptom.** An edge that was cut off for 30 s stored its spool later, and no event said so.

**Cause.** The monitor took an absence for a loss, and forgot the broadcast.

**Fix.** The event names the absent nodes internally. When one returns and the recording has grown, a further event follows. The monitor also waits for copies that repair has yet to commit.

**Cost.** One value for each such broadcast, until the nodes return or leave the topology.

**Test.** `BroadcastEventTest.FurtherCompletionCountsTheSegmentsOfACutOffEdge` and `EdgeThatReturnsWithoutFurtherSegmentsRepeatsNoCompletion`.
