# A cut-off edge ended the playlist of a running broadcast

**Found by** independent testing of client histories.

**Symptom.** During a cut of 6 s, an edge served a pinned playlist with `EXT-X-ENDLIST`, so its players stopped for good.

**Cause.** A lookup without a quorum names no running session, which the listing took for the broadcast's end.

**Fix.** Without a quorum, the newest broadcast counts as running until its newest segment is `replacement_delay` old.

**Cost.** A broadcast that ends just before its cell loses the quorum is open again for up to that time.

**Still open.** A longer partition, which from the edge equals the permanent loss of those sites; replay must end then
(`KnownIssueKeepsBroadcastRunningDuringLongPartition`). The stores would need a record of each broadcast's end.

**Test.** `ListingCheckTest.TakesNoRecentBroadcastForFinishedWithoutQuorum`.
