# Retries kept nodes overloaded after a disk had stalled

Found by independent testing of the limits and of failures at peak.

**Symptom.** After a stall of 3 s at one node, no deletion was confirmed again. After one of 40 s at two catalog members, no segment was acknowledged again, at up to 600,000 retries per second.

**Cause.** Every unanswered request was repeated each 250 ms, and most handlers executed each copy. Every waiting segment and every uncommitted gap also repeated its commit on a timer of its own.

**Fix.** A handler gets no repetition of a request in progress. A caller repeats only overtaken requests and a few probes. Failed commits return through a window; see [the design](../retries-and-backpressure.md).

**Cost.** If more than eight requests are lost and no later one is answered, their repetition takes one more round trip.

**Tests.** `RpcEndpointTest`, `CommitBacklogTest` and `SpoolTest.RetriesOfGapsDoNotGrowWithTheirNumber`.
