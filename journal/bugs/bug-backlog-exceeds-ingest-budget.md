# A backlog of small segments closed its publisher

Found by the known-issue test that uploads a broadcast of 28 h. No release had the bug.

**Symptom.** Of 16,800 uploaded segments of about 500 bytes, 7,477 were acknowledged in 3 s, and then no more. 0.4.0 acknowledges all in 5 s.

**Cause.** [The ingest budget](../ingest-budget.md) charged an upload 8 KiB, like a segment that live frames start, which allows 488 per second. A backlog is sent as fast as the connection permits,
and a native connection is not paused, so the channel was closed at a debt of 16 s. The catalog and the stores were suspected first, but they were idle.

**Fix.** An upload is charged as one frame, for its queue entry. Pausing the connection instead would hold back its live frames, and 16,800 segments would take over 30 s.

**Cost.** As in 0.4.0, the stores' speed limits the rate of small uploads. Each takes a block of 4 KiB for each copy, about 60 times the smallest possible upload; the budget permits 64 for repeated records.
Uploads never fill more than half of the storage queue.

**Test.** `ForwardsWholeBacklogOfSmallSegments`.
