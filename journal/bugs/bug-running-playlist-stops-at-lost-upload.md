# A running playlist stops while the holder of an upload is down

**Found by** independent testing of one-region recordings, as a regression of ending a playlist before a segment that awaits its upload.

**Symptom.** A native publisher moves to a second edge, which then dies. After 40 s the playlist has 2 of 25 segments.

**Cause.** The first edge keeps the incomplete copy. `merge_incomplete_segments` marks all its successors, although the publisher has released the segment.

**Fix.** The publisher [states what it will upload](bug-running-playlist-skips-outage.md). If no edge has that statement, an incomplete segment
holds back its successors only if every holder of its extent has answered.

**Cost.** The playlist answers 503 for `replacement_delay`, as for any missing segment, and then omits the holder's segments.

**Test.** `StoredSegmentTest.MarksNoLaterSegmentIfTheHolderOfAnUploadIsDown`.
