# The newest log file could lose whole records without a report

**Found by** a review of the scanner.

**Cause.** Nothing recorded the length of an unfinished file.

**Fix.** Its summary gets the entries and the synced size after each sync.

**Cost.** Two small buffered writes for each group commit. They are not synced, so after a power failure the size is a lower bound.

**Not fixable.** A 5e72855 metadata database has no checksum, so a damaged value that still parses equals a valid database
(`KnownIssueReportsDamagedValueInDatabaseWithoutChecksum`). Discarding every such database would lose the generations of a lone relay.

**Test.** `SegmentLogTest.ReportsNewestFileThatIsCutAtARecordBoundary`.
