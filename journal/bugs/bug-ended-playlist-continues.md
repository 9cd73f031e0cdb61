# A playlist that was opened during a resumption ends and continues

**Found by** independent testing of the fixes to listings.

**Symptom.** It got `EXT-X-ENDLIST` when that session lapsed before its first segment, and lost it and its last entry at the next one.

**Cause.** Its end followed the registrars' current state, which no position recorded.

**Fix.** Such a playlist waits until the broadcast is reopened, or has its ingest node's seal or a successor.

That left it open for ever if the publisher never returned, since a second seal without a further entry changed nothing. The monitor's seal now has the number of the resumption that it ends, and the order adopts it. The playlist's URL and each late position state the number of their time, so the playlist ends at a higher one and admits no position after it.
Reading the number from the seal itself was not built: a seal is no Paxos value, so a position could be served before it and be behind it afterwards.

**Cost.** One more commit of the order after such a seal.

**Open.** After two resumptions without a segment, a playlist that nobody reloaded during the next one ended after its first segment. The test of the fix above showed that; it did not occur without those two resumptions, and was not traced. `KnownIssuePlaylistHasTheWholeResumption` shows it, also on the code before that fix.

**Tests.** `HlsListingTest.ResumptionContinuesOnlyThePlaylistsThatHaveNotEnded` and `UrlOfAResumingBroadcastEndsAtTheSealOfThatResumption`, `ReaderIndependenceTest.SealEndsAPlaylistWhoseResumptionHasStoredNoSegment`.
