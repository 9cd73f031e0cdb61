# A stop deleted the spooled frames of an earlier broadcast

Found by independent testing of the core.

**Symptom.** A cut-off edge spooled 3.4 s, the encoder reconnected elsewhere, and a moderator stopped that second broadcast. The first edge deleted its frames when it returned.

**Cause.** A registrar that could not date the end of the queried epoch gave the reason of its newest one, and the edge deletes all unproven frames after a stop.

**Fix.** Without a time, the answer is "superseded", so the frames become a recovered recording.

**Test.** `ModerationTest.StopOfALaterBroadcastIsNoStopOfAQueriedEpoch`.
