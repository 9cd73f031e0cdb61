# A join at a paused edge lost 2 s of frames without a report

**Found by** independent testing of live delivery.

**Symptom.** A library viewer whose only edge was paused for 2 s got neither `overdue` nor a gap.

**Cause.** The edge times a join from its reading of the subscription, and the library took a join for late only if it changed edges.

**Fix.** An edge that is silent for 700 ms before it has answered the subscription makes the join late. Taking one overdue ping for that gave false gaps on links with jitter, as independent testing showed. Each step of a handshake counts as an answer; the first version counted only messages, and took a first TLS connection on a long path for late. The library then keeps the deadline itself. Starting that timer for every join would report `overdue` to each viewer of a stream that is not live, a round trip before the edge's `idle`.

**Cost.** None.

**Tests.** `ViewerTest.ReportsAJoinThatWaitsForAPausedEdge`, `StallAfterTheEdgeHasReadTheSubscriptionIsNoLateJoin` and `LeavesTheStateOfAJoinToAnEdgeThatAnswers`.
