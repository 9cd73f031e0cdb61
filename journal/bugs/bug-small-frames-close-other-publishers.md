# One publisher's small frames closed the others

Found by independent testing of the clients and connectors.

**Symptom.** 45 MB of audio messages of 3 bytes took 2 GiB, and another publisher was closed with "the storage queue of this edge is full".

**Cause.** Nothing limited a publisher's frame rate, and a full storage queue closed whoever sent the next frame.

**Fix.** [The ingest budget](../ingest-budget.md) holds such a publisher back. A full queue closes only those that have queued at least half as much as the largest since it was half full, and the others a quarter above its limit.

**Cost.** The queue can reach 1.25 GiB. An RTMP upload of frames far below 256 bytes runs at about 15,000 frames per second.

**Test.** `PausesUploadOfSmallFramesAndLosesNone`, `FullQueueClosesOnlyThePublisherThatFilledIt`, `ClosesOnlyTheChannelThatExceedsItsIngestBudget`.
