# A running playlist skips the segments of an outage

**Found by** independent testing of one-region recordings.

**Symptom.** After an outage of 5 s on a limited uplink, a player lacks 191 to 245 of 1,200 frames. The finished recording is complete.

**Cause.** A segment of which no frame arrived has no incomplete copy, so nothing holds back its successors.

**Fix.** A listing cannot tell such a gap from a permanent one, which retention, a lost disk or a full backlog leaves. So each frame names the first
segment of the publisher's backlog. The edge adds it to listings, and a running playlist ends before the first unlisted segment from there on.

**Cost.** One byte per frame with one region, and an optional field in the listing. An edge that restarts lacks the value until the publisher's next frame.

**Tests.** `StoredSegmentTest.MarksLaterSegmentsUntilAnAbsentOneIsUploaded` and the two after it, `PublisherTest.OneRegionFramesNameTheFirstUnstoredSegment`.
