# A viewer misses a whole broadcast between two others without a gap (open)

**Found by** independent testing of the fixes of joins.

**Symptom.** A viewer has followed one broadcast to its end. Its edge is paused while a second one starts and ends, and a third starts. The viewer gets `overdue` and the third, and no gap. Without the third, it gets the second's gap, and also a false one of the first, after that one's `ended`.

**Cause.** An edge learns only the newest session, and keeps one closed session. A jump of the generation proves no broadcast, because tickets and stops use generations too.

**Fix.** None yet. A gap of unknown length after a generation's jump, if the viewer was `overdue` meanwhile, would report it. The false gap must go together with that, since it also stands for missed broadcasts.

**Cost.** None.

**Tests.** `SubscriptionTest.KnownIssueReportsABroadcastThatIsMissedBetweenTwoOthers` and `KnownIssueReportsNoGapOfACompleteBroadcastAfterItsEnd`.
