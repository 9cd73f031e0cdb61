# With one region, frames that missed the edge were never recorded

Found by a review of the documents, and in further forms by independent testing of the clients. After a dip of 4 s, a recording had 755 of
878 frames, and `zephyr publish` exited with 0. So it did after a reconnect, and after calls of `switch_edge` in quick succession.

**Cause.** Backfill replaces unacknowledged segments. With one region the edge cut the segments and acknowledged none, so nothing was uploaded.
The indexes also jumped at each new session, so HLS omitted the video up to the next keyframe.

**Failed attempt.** The client uploaded single dropped frames, for which the edge kept the later ones in memory. That covered one session only,
[lost 30 s at a crash](bug-edge-crash-loses-held-frames.md), and confirmed uploads that a lapse of the leases then discarded.

**Fix.** The client cuts and keeps the segments as with several regions, and `segment_stored` releases them. No application sees that message as
an acknowledgement. Alone, this would lose the live frames of a publisher that dies before its upload, which 0.3.0 records. So the edge also
stores each incomplete segment under a second id, which a replay uses if the first has no segment.

**Cost.** Three optional fields in the native protocol and one in the listing request. Incomplete segments take disk space until retention, so a
slow uplink's recording up to twice its size. The end of a broadcast waits for the last upload and sync. A running playlist waits for each upload.
Stores hide the second ids from a relay of 0.3.0, but a store that is rolled back lists them at the broadcast's end.
One in 32 indexes, all above 3.7 billion, is reserved, which gives second ids to 8 years of a broadcast.

**Regressions,** found by independent testing of this fix and never released:

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a rollback to 0.3.0, no broadcast was confirmed again. | The second id had bit 63 in its generation, which 0.3.0 made the generation floor. | The marker is in the index. |
| A running playlist skipped segments. | It listed the successors of a segment that awaited its upload. | It ends before that segment. |
| A listed incomplete segment could not be fetched. | Every holder of the extent had to answer first. | Holders that are down are skipped. `zephyr replay` refuses a segment below its listed size. |
| HLS then served it in place of a complete segment whose store was down. | A segment's URL did not say which version was listed. | The URL names its incomplete segments, and the others are fetched only complete. |
| After 24 days, no incomplete segment was stored. | Bit 20 of the index overlapped the marker. | That bit moves to bit 27. |
| After a move from an edge of 0.3.0, video was not recorded until the next keyframe or audio frame. | The backlog waited for one, as at a broadcast's start. | It follows the configuration while the edge cuts the segments. |
| A crash soon after a reconnect lost the frames since. | They belonged to no segment of the new session. | Each session starts a segment. |

Two edges never store incomplete versions of one segment: a session marks only segments that start after its acceptance, and from then on no earlier session admits a frame.

**Tests.** `StoredSegmentTest`, `PublisherTest.OneRegionBroadcastEndsOnceEverySegmentIsStored`, `test_lone_relay_records_dropped_frames`.
