# A running playlist stops while the holder of an upload is down (open)

**Found by** independent testing of one-region recordings, as a regression of ending a playlist before a segment that awaits its upload.

**Symptom.** A native publisher moves to a second edge, which then dies. After 40 s the playlist has 2 of 25 segments.

**Cause.** The first edge keeps the incomplete copy. `merge_incomplete_segments` marks all its successors, although the publisher has released the segment.
No fix has been tried.

**Test.** `KnownIssueMarksNoLaterSegmentIfTheHolderOfAnUploadIsDown`, expected to fail.
