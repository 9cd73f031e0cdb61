# After a publisher's failover, viewers that catch up waited for its next keyframe

**Found by** independent testing of the backbone.

**Symptom.** Frames resumed after 0.35 s, and the picture after 1.4 to 2.1 s, with a keyframe every 2 s.

**Cause.** The new session started inside a group of pictures. No node had that session's keyframe, and a catch-up does not cross sessions.

**Options.** A catch-up across sessions needs the frames that the failed edge took with it, and a mapping of sequence numbers at every node. Pacing the old frames between live audio would break the viewers' groups again with each of them.

**Fix.** A publisher that takes no keyframe requests first sends the reference frames since its keyframe, dated as expired. The ingest node forwards none, and keeps them as the session's group, which viewers fetch. The picture resumed after 0.43 to 0.45 s.

**Cost.** The live frames wait behind them for up to 350 ms, and only until the viewers have stalled for 800 ms. The first version lacked that limit, and independent testing measured stalls of 1.09 s at a round trip of 120 ms. An uplink that cannot carry the group in that time drops it, and the picture waits as before. The new session's first gap includes the repeated frames.

**Tests.** `RepeatsItsGroupOfPicturesAsExpiredFramesAfterAFailure`, `RepeatsNoGroupThatWouldStallTheAudioForASecond`, `DroppedRepetitionCountsAsNoDroppedFrame`, `catch_up_freezes_after_publisher_failover`.
