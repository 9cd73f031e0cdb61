# An interruption whose watermarks were all lost had no gap

**Found by** a review of [the gap after an interrupted session](bug-interrupted-session-has-no-gap.md).

**Symptom.** An edge that was cut off when a publisher lost its connection learned the end from the directory, and reported none of the frames that had been in flight.

**Cause.** After the orphan timeout, that record equals the one of a publisher's own end.

**Fix.** The record says that its session was released without an end.

**Not chosen.** Taking every late record for an interruption needs no new field, but gave four tests of complete broadcasts a false gap.

**Cost.** Two bytes in such a record. A node of 0.4.0 does not pass the field on.

**Tests.** `FlowMonitorTest.ReportsAnInterruptionWhoseWatermarksAreAllLost`, `ClaimTest.EndedRecordSaysWhetherThePublisherHasEndedTheSession`, `DirectoryTest.TellsALaterWatcherOfAnInterruption`.
