# WHIP discarded a first keyframe that starts with an SEI message

Found by independent testing of the connectors. ffmpeg's `-c copy -f whip` of an x264 file lost its first 50 of 200
pictures, without a gap.

**Cause.** Packets before the first one may be lost, so the first frame was accepted only if its first packet held an
SPS.

**Fix.** The complete frame is judged: an SPS before which there are only SEI messages shows that no slice is missing.
The same holds after a real loss.

**Test.** `RtpMediaTest.PublishesFirstKeyframeThatStartsWithSei`.
