# A running playlist skips the segments of an outage (open)

**Found by** independent testing of one-region recordings.

**Symptom.** After an outage of 5 s on a limited uplink, a player lacks 191 to 245 of 1,200 frames. The finished recording is complete.

**Cause.** A segment of which no frame arrived has no incomplete copy, so nothing holds back its successors.
No fix has been tried.

**Test.** `KnownIssueMarksLaterSegmentsUntilAnAbsentOneIsUploaded`, expected to fail.
