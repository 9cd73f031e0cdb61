# A viewer reported `overdue` while its previous edge still delivered

**Found by** independent testing of the live path, at the return to a restarted edge without a backbone.

**Cause.** During a handover, the client library passed on the next edge's flow state, which describes only that edge.

**Fix.** It ignores that edge's `overdue` while the previous one delivers. Its own timer reports a real one.

**Cost.** None.

**Test.** `NextEdgeReportsNoOverdueFramesWhileThePreviousOneDelivers`.
