# Replay skipped segments without asking its healthy edge

**Found by** independent testing of client histories.

**Symptom.** With its first two edges cut off, `zephyr replay` skipped 4 of 6 segments.

**Cause.** Those edges used up the retry period, and the reader ignored that they called themselves unavailable.

**Fix.** The reader leaves an unavailable edge at once, and gives up only after it has asked every healthy one.

**Cost.** A segment that no edge has takes longer to skip with a long list of edges.

**Tests.** `ReplayReaderTest.TriesEveryEdgeBeforeSkippingSegment` and `LeavesUnavailableEdgeAtOnce`.
