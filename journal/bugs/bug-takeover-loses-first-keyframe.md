# A fault at a takeover costs FLV viewers the first keyframe (open)

Found by [the audit](../audit.md). The keyframe is past its deadline when the viewer's edge resumes, and an RTMP or SRT encoder takes no keyframe request.
[Six encodings](../flv-decode-only-frames.md) of the missed frames each made common players present them late. Without transcoding, the viewer gets
either late frames or a wait for the next keyframe; we keep the wait.

**Test.** `takeover_loses_first_keyframe`, expected to fail.
