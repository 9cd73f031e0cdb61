# The frames in flight at a takeover, a stop or a disconnect were in no gap

**Found by** a review of the known issues.

**Symptom.** If such an end followed the last packet within 475 ms, viewers saw a complete session, although the publisher was still sending.

**Cause.** The ingest node called a stopped or disconnected session `closed`, and the viewer's edge took a timely `interrupted` watermark for the exact end.

**Fix.** Only a publisher's own end is `closed`. After an `interrupted` session, the edge reports the numbered frames and then a gap of unknown length. The record keeps its end, so viewers are still `idle` after a disconnect, and the wire format is unchanged. A revoked publisher's end is unknown.

**Cost.** A takeover that lost nothing gets that report too. An edge that misses all nine watermarks, and then learns the end from the record, omits it.

**Tests.** `FlowMonitorTest.InterruptedSessionEndsWithItsKnownFramesAndAnUnknownGap`, which replaces `PromptTakeoverLosesNothing`, and `LostConnectionIsIdleAndEndsWithOneUnknownGap`; `test_only_a_session_that_its_publisher_ends_has_no_unknown_gap`.
