# A playlist that was opened during a resumption ends and continues

**Found by** independent testing of the fixes to listings.

**Symptom.** It got `EXT-X-ENDLIST` when that session lapsed before its first segment, and lost it and its last entry at the next one.

**Cause.** Its end followed the registrars' current state, which no position recorded.

**Fix.** Such a playlist waits until the broadcast is reopened, or has its ingest node's seal or a successor.

**Cost.** If the publisher never returns, that playlist does not end. The original URL does.

**Test.** `HlsListingTest.ResumptionContinuesOnlyThePlaylistsThatHaveNotEnded`.
