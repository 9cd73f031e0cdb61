# A listing makes `recording.completed` omit segments

**Found by** independent testing of the events.

**Symptom.** An RTMP edge was cut off for 12 s, and the encoder reconnected elsewhere. If anybody listed the stream, the event had 3 of 8 segments.

**Cause.** The listing sealed the broadcast, and the monitor took any seal for the ingest node's.

**Fix.** The monitor trusts only a seal with an end time, and counts the segments as a listing does.

**Cost.** None.

**Test.** `BroadcastEventTest.ListingDoesNotCompleteTheRecordingOfAnAbsentEdge`.
