# hls.js froze for 3 s after each reconnect

Found by independent testing of the connectors.

**Symptom.** Two sessions with `zerolatency` and AAC left a hole of 120 ms in the video buffer, and Chromium showed 272 of 360
pictures. Of 56 combinations of B-frames, frame rates, track offsets and codecs, 25 left a hole.

**Cause.** At a discontinuity, hls.js joins the first decode time of the earlier track to the last presentation time of the track that
was earlier in the previous session. The plan ended the video 100 ms early, which suited only video that came first and had B-frames.

**Fix.** Both tracks pass to the next session at one time, in decode and presentation times alike, so each of hls.js's choices
gives the same result. The first keyframe is presented then, and the last picture ends then. None of the 56 leaves a hole.

**Cost.** Segment URLs have two more flags, which an edge of an earlier release ignores. A session's first picture is shown up to
0.5 s early, and its last reordered ones early by what their composition offset exceeds 100 ms.

**Tests.** `HlsTimelineTest.TracksMeetAtOneTimeBetweenSessions`; `reconnect_without_b_frames` and `reconnect_adds_b_frames` in `test_replay_timeline.py`.
