# A log file that failed twice between two checks was reported once

**Found by** a reading of the code during independent testing of storage. Only the unit test has shown it.

**Cause.** The store restores readable copies by itself, but the log kept the file marked as failed, and reported only changes. The
restored copies then stayed listed.

**Fix.** Every failed check is reported.

**Cost.** Each failed check, at most one per second, walks the store's catalog.

**Test.** `SegmentLogTest.ReportsAFileThatFailsAgainBeforeItsNextCheck`.
