# An offset between the tracks made nearly every frame a segment

**Found by** independent testing of the connectors.

**Symptom.** With audio timestamps 7 s behind the video's, 12 s of RTMP became 601 segments, and most HLS segments started without a keyframe.

**Cause.** The edge, and the client library too, measured a frame's time from the segment's first frame of either track.

**Fix.** `SegmentBuilder::get_elapsed_time` measures from the first frame of the same track.

**Test.** `SegmenterTest.IgnoresOffsetBetweenTracks`.
