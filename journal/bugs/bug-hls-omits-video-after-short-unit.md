# An MPEG-TS replay omitted the video of segments that start with a unit of one byte

Found by independent testing of the clients and connectors.

**Symptom.** With an end-of-sequence unit before each keyframe, ffprobe decoded 50 of 200 pictures.

**Cause.** libavformat took the length field `00 00 00 01` of the first frame for a start code, inserted no conversion, and refused the other frames.

**Fix.** Leading units of one byte are removed before muxing. They end the previous sequence or are filler.

**Cost.** None.

**Test.** `MuxerKeepsPicturesAfterLeadingUnitOfOneByte`.
