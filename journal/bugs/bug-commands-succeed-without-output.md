# `publish` and `replay` exited with 0 although their output went nowhere

**Found by** independent testing of the clients.

**Symptom.** `publish` succeeded after its only relay had died, and `replay > /dev/full` too.

**Cause.** Without a backlog, the publisher finished at once even without a session. Nothing flushed the listing.

**Fix.** The publisher waits up to 3 s for a session to end the stream, and fails without one unless its recording is acknowledged.
`publish` also fails if it is stopped before its first acceptance, and `replay` checks its output.

**Cost.** The end of a broadcast without an edge takes 3 s.

**Tests.** `PublisherTest.FailsIfUnrecordedBroadcastEndsWithoutEdge`, `EndsUnrecordedStreamAtNextEdgeDuringFailover` and `test_client_recovery.py`.
