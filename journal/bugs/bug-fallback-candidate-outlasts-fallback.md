# Viewers of a lower rendition moved to the top one at a planned drain

Found while testing the fix for resumed sessions. On 0.6 Mbit/s, a native viewer moved up at 4 of 8 drains, and lost 1 to 2 s of video each time.

**Cause.** Between a session's announcement and its first frame, the main stream is the fallback candidate. It stayed the candidate until the next
selection, up to 50 ms later, so the session's first keyframe completed a move up.

**Fix.** The selection runs as soon as the fallback ends. There is no cost.

**Test.** `RenditionTest.KeepsRenditionAtFirstKeyframeOfNewSession`.
