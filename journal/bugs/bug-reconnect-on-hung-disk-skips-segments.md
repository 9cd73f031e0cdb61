# A reconnect during a hung disk made a one-region playlist skip segments

**Found by** independent testing of the fix for a hung ingest disk.

**Symptom.** One sync took 12 s, and the RTMP publisher reconnected 4 s into it. A running player got 1,450 of 1,600 frames; a later one got all.

**Cause.** `Replicator::find_first_pending_id` and `SegmentLister::find_awaited_upload` consider only the newest start.

**Fix.** An edge names the unsynced segments that it has cut, of every start, with their ages, and stores state the ages of recent segments. A running playlist
withholds the segments that follow an unsynced one both by id and by age. Without the ages, a late segment of a superseded edge would withdraw entries that have been served.
A playlist also ended if every segment of the newest broadcast was withheld; such a broadcast no longer counts as the newest.

**Cost.** Two optional fields. The later broadcast appears when the pending segments have moved to another store, after about 5 s, and at most `replacement_delay` late.

**Tests.** `MarksALaterBroadcastWhileASegmentWaitsForAHungDisk`, `MarksAFinishedBroadcastOnlyIfItWasStoredAfterThePendingSegment`,
`PlaylistRunsWhileEverySegmentOfALaterBroadcastIsWithheld`.
