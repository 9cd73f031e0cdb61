# 209 KB of input wrote 770 MB, and evicted another user's recording

Found by independent testing of the clients and connectors.

**Symptom.** 12,000 keyframes of 12 bytes after a record of 65,000 bytes filled `record.retention_bytes`.

**Cause.** Every keyframe carries the configuration, on the backbone and in its segment, and nothing related that to the input.

**Fix.** In [the ingest budget](../ingest-budget.md), repeated records cannot exceed 64 times the frames. The same input writes 2 MB and closes its publisher.

**Cost.** Such a publisher is closed. With the 2.5 KB record of x265, that takes groups of pictures below 40 bytes.

**Test.** `ClosesPublisherWhoseRecordDwarfsItsKeyframes`, `IngestBudgetTest`.
