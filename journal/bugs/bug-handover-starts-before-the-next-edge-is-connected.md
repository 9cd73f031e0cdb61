# A handover starts before the next edge is connected

Found by independent testing of the clients. A drain that began 150 ms before a keyframe of `zephyr publish`, with the next edge
180 ms away, lost that group of pictures.

**Cause.** The handover began at the first keyframe, so the connection's setup and the claim together used up the 400 ms for which frames are held.

**Fix.** Until the next edge has answered, a keyframe starts the handover only if the drain ends before the one after it.

**Test.** `PublisherTest.LeavesDrainingEdgeAtALaterKeyframeWhileTheNextEdgeIsConnecting`.
