# A cut-off node of a large site stays healthy, and isolates its site when it returns

Found by independent testing of client histories and of the overlay. A node of a site of three or more lost all traffic,
and answered 200 to `/healthz` for the whole fault. On its return, healthy nodes of its site told their clients to move.

**Cause.** Its provisional advertisements all had one stamp, and the graph skips a stamp that it has applied. After 2 s
it originated "one node, no links", and flooded that when its channels returned.

**Fix.** The graph always applies a provisional advertisement. A node without links that reaches at most half of its
site originates nothing, provisional advertisements are never sent, and the start-up grace period applies again on the
return. No cost.

**Tests.** `PartialFailureTest.CutOffNodeOfALargeSiteIsUnhealthyAndItsReturnDisturbsNoOther`.
