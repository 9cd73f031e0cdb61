# A failover stalls viewers for over 1 s if the client is 150 ms from its edges (open)

**Found by** independent testing of client histories.

**Symptom.** With a round trip of 150 ms, an edge's failure stalls viewers for 1.15 to 1.4 s over TCP, and 1.04 to 1.09 s over QUIC. With 50 ms it is 0.55 s.

**Cause.** Five or more round trips follow each other: the unanswered ping, the probe of another edge, the wait that tells a failed edge from
an ended stall of the access link, the claim, and the keyframe's slow start.

**Tried.** Without the round trip of that wait, the stalls over TCP were 1.06 to 1.10 s in three runs, against 1.15 to 1.28 s. That misses the bound too, and
would end a session after a stall of the access link whenever another edge answers first, so we did not keep it.

**Test.** `distant_client_failover_stalls`, expected to fail.

**Fixed** by [session resumption](../session-resumption.md) and the changes beside it. Its script is now a plain assertion.

**Remainder.** One run of the whole test suite measured 1.03 s. In 60 runs each, side by side, d6d3aded and dddcd985 both gave 0.89 to 0.96 s, so the margin is one picture and has not changed. That run is not traced, and the test is unchanged.
