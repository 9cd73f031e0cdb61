# A listener that blocked got late frames

**Found by** independent testing of the clients.

**Symptom.** Over TCP, `zephyr watch -o -` wrote frames up to 1,010 ms old to a slow player.

**Cause.** All frames of one read were checked against the time of that read.

**Fix.** The connection reads the clock again after each message.

**Cost.** One clock read per message.

**Tests.** `ViewerTest.ChecksDeadlineAfterListenerHasBlocked`.
