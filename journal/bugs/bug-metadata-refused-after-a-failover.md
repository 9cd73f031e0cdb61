# Timed metadata was refused for good after a failover

Found by independent testing of the control API.

**Symptom.** Between a native publisher's failover and its next keyframe, items got 409 "has no H.264, HEVC or AV1 video".

**Cause.** The new edge took a codec that it had not yet seen for a missing one.

**Fix.** Until the session's first keyframe the status is 503, which a backend repeats.

**Test.** `MetadataSubmissionTest`.
