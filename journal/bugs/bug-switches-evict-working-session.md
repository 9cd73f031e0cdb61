# Repeated switches closed the working session

**Found by** independent testing of the clients.

**Symptom.** Four calls of `zephyr_switch_edge` 50 ms apart left 800 ms of media without a session.

**Cause.** Each call made a claim, and the limit on sessions removed the oldest, which was the only accepted one.

**Fix.** The limit spares the session that carries the frames, and a switch to the edge of the pending claim keeps that claim.

**Cost.** None.

**Tests.** `PublisherTest.RepeatedSwitchesKeepAcceptedSession` and `RepeatedSwitchesToOneEdgeMakeOneClaim`.
