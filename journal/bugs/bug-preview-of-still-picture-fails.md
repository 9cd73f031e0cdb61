# `keyframe.mp4` answered 503 for a still picture

**Found by** independent testing of situations that users of other servers report.

**Symptom.** A screen capture that sent no frame had no preview after 0.5 s, and after about 20 s with audio.

**Cause.** A preview was only a fast start. That needs a recent frame and a whole group of pictures, which 1,024 audio frames exceed. A fetch completed only with a live frame, and only a frame named the ingest node.

**Fix.** The ingest node keeps each stream's latest keyframe apart from its group. A preview without a keyframe after 200 ms polls for that one, and an idle watermark names the node to ask.

The first version also took the keyframe of an edge's own group, or of another holder's. Independent testing showed that a paused edge then served the previous picture for good: a group outlasts the loss of the next keyframe until a later frame arrives.
Now only the ingest node's reply counts, and a node keeps it for 2 s.

**Cost.** A node fetches a still picture every 2 s while it is previewed. One keyframe per publisher can outlast its group. An ingest node of 0.4.0 has none beyond the group's limits.

**Tests.** `test_preview_of_a_still_picture_is_its_last_keyframe`, `ReferenceFrameCacheTest.FetchesTheLatestKeyframeWithoutALiveFrameOrItsGroup`, `test_preview_is_the_keyframe_that_its_edge_has_missed`.
