# FLV viewers got undecodable video after a gap

Found by independent testing of live media under faults. 34 of 217 pictures were corrupt after a 0.7 s outage.

**Cause.** Only a slow viewer's video waited for a keyframe.

**Fix.** RTMP and HTTP-FLV video waits for a keyframe after every gap, as WHEP's does, and the skipped frames are gaps.
The cost: a gap names no track, so one of audio alone also stops the picture until then.

**Test.** `FlvViewerEncoderTest.ReportsVideoAsGapUntilNextKeyframe`.
