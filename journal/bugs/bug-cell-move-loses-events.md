# Moving a cell lost most of its event log

Found by independent testing of the operator procedures. 90,000 of 120,000 events were gone after the removal of a region, and 102,000 after three disk replacements. The last page reported nothing missing.

**Cause.** Neither the planner nor `/healthz` waited for the copy of the log.

**Fix.** A node is catching up until it has recovered the log or read that of every reachable member to its end. The cell steps, the departure of removed nodes and `/healthz` wait for that.

**Cost.** The copy now delays these. At one page of 1,000 events for each round trip, a move of 120,000 events over 250 ms was not complete after 100 s, so a recovering member requests six further pages at once.

**Test.** `EventTransferTest.EmptiedMemberCatchesUpUntilItHasEveryEvent`, `ChangeSafetyTest.KeepsARunningNodeWhileAnotherCopiesRecords`.
