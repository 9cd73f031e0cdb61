# One RTMP message aborted the relay

Found by independent testing of the clients and connectors.

**Symptom.** One aggregate message of 5.4 MB made the watchdog abort a relay whose workers ran on the control thread.

**Cause.** Its 200,000 keyframes [each parsed a record of 64 KB](bug-hevc-record-blocks-worker.md), all in one iteration.

**Fix.** [The ingest budget](../ingest-budget.md) is charged for each tag, and ends the message and its publisher.

**Cost.** One message can have about 250,000 small frames.

**Test.** `ClosesPublisherWhoseAggregateMessageHasTooManyFrames`.
