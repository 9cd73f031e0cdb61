# Segment conflicts bypassed the log limit

**Found by** independent testing of access control and input limits.

**Symptom.** 200,000 different segments under one index caused up to 200,000 log lines in 9 s.

**Cause.** The limit on messages that publishers cause was in the edge module, which storage cannot use.

**Fix.** The limit is in `base/publisher_log.h`, and the replicator shares it.

**Test.** `ReplicationTest.LimitsLogMessagesAboutConflicts`.
