# A planned restart of its edge cost `zephyr publish` the rest of a group of pictures

**Found by** independent testing of operations and of the clients.

**Symptom.** After SIGTERM, a viewer lost 92 consecutive frames, although the edge would have served 3 s longer.

**Cause.** The publisher superseded its working session at once, and cannot make a keyframe for the new one.

**Fix.** A draining edge states its remaining time. The publisher claims at its next keyframe, and holds the frames from there on until the
acceptance. An isolated edge states no time, and neither does one of an earlier release; both are left at once.

**Cost.** The new field `EdgeStatus.remaining_drain_us`. A stop takes up to one keyframe interval longer, within `node.drain_timeout_s`.
The held frames are up to 400 ms late. A keyframe that is due after the drain still leaves a gap in the video.

**Tests.** `PublisherTest.LeavesDrainingEdgeAtKeyframeWithoutLosingFrames` and the three tests after it.
