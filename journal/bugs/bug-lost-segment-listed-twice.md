# A lost segment with an incomplete version is listed twice

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** With one region, a native publisher changes nodes, and the node with its upload is lost. `zephyr replay` reports "7 of 10" for 9 segments,
and omits the incomplete version that the first node has.

**Cause.** The lister gives the incomplete version the segment's id, and `check_listing` reports that id as missing. `NativeSession::send_listing` sends both entries with `is_missing`.

**Open.** No fix has been tried, for lack of time. Removing the id from `missing_segments` would hide the lost frames, and the client library reports each segment once, with either bytes or an error.

**Test.** `StoredSegmentTest.KnownIssueListsALostSegmentWithAnIncompleteVersionOnce`.
