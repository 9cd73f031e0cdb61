# A broadcast never ended after a switch to a stopped edge

**Found by** independent testing of the clients.

**Symptom.** `zephyr_end_broadcast` did not finish in 45 s, while the old session was live.

**Cause.** Backfill and the end used only the newest attempt.

**Fix.** Both use the newest accepted session. The end first lets a pending claim finish, which would otherwise restart the broadcast.

**Cost.** None.

**Tests.** `PublisherTest.EndsOnAcceptedSessionAfterSwitchToUnreachableEdge`.
