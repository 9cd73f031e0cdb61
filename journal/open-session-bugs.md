# Session bugs that remain open

Each has an expected failure.

| Test | Cause | What a fix needs |
| --- | --- | --- |
| `DistantNextEdgeStallsViewersForUnderOneSecond` | The stall is the client's 500 ms, a round trip to the quorum, and the longer path to the viewers. | No session can be accepted in less than that round trip. So it needs a faster failover of the client, or frames that travel during the claim and wait at the viewers' edges for its result. In the test, 500 ms, 2 × 166 ms to the second-nearest member and 173 ms to the viewer add up to 1,005 ms; the measured stall is 1,054 ms. |
