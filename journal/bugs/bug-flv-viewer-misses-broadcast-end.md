# An FLV viewer that joined after the last keyframe missed the end

Found by independent testing of the connectors. It got no `onBroadcastEnd` and was never closed.

**Cause.** A viewer without a frame was taken for one that arrived after the end.

**Fix.** Having seen the stream live suffices. Over HTTP-FLV the tag waits until the close, because the header must name
the tracks of a republish.

**Test.** `test_viewer_that_joins_after_last_keyframe_gets_end_of_broadcast`.
