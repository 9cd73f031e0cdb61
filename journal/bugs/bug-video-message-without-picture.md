# Video messages without a picture broke decoding

Found by independent testing of the connectors. An SEI in its own RTMP message was a fatal error in hls.js. New
parameter sets in their own message left the replay and later viewers with the old ones.

**Cause.** Such a message became a frame, and only keyframes update the record.

**Fix.** Its parameter sets and SEI messages join the next picture, for every protocol. The cost is one copy of that
picture.

**Test.** `FlvDemuxerTest.JoinsMessageWithoutSliceToNextPicture`.
