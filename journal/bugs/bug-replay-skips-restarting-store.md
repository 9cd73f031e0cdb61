# With one region, a store's restart made a running replay skip all its segments

**Found by** independent testing of storage; a regression of [the fix for expired segments](bug-replay-falls-behind-retention.md).

**Symptom.** After an outage of 13 s, `zephyr replay` wrote 3 of 42 segments and exited with 1. Version 0.3.0 wrote all.

**Cause.** `ReplayReader` took a segment that the second listing lacked for expired. A listing also omits the segments whose only store is
silent, if another store has any segment of the stream.

**Fix.** `SegmentList.is_partial` is set if every holder of an unexpired extent is silent, or, with one region and no index quorum, if any
store is. The reader then retries the segment as it does a listed one.

**Cost.** One optional field. While the listing is partial, each expired segment is retried for 10 s, as in 0.3.0.

**Tests.** `ReplayReaderTest.RetriesSegmentThatPartialListingOmits`, `OneRegionListingTest`, `ListingCheckTest.IsNotPartialWhileOneOfTwoHoldersIsDown`.
