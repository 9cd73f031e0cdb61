# A reconnect during a hung disk makes a one-region playlist skip segments (open)

**Found by** independent testing of the fix for a hung ingest disk.

**Symptom.** One sync takes 12 s, and the RTMP publisher reconnects 4 s into it. A running player gets 1,450 of 1,600 frames; a later one gets all.

**Cause,** from reading. `Replicator::find_first_pending_id` and `SegmentLister::find_awaited_upload` consider only the newest start.

**No fix tried.** The listing would have to tell a pending segment of the edge, which is worth waiting for in any start, from an upload of an
earlier native publisher, which may never come.

**Test.** `KnownIssueMarksALaterBroadcastWhileASegmentWaitsForAHungDisk`.
