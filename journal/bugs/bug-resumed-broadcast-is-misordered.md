# A resumed broadcast is replayed out of order

**Found by** independent testing of the catalog, and by a checked record of clients' requests.

**Symptom.** After an uplink outage of 16 s with one HLS viewer, the finished playlist and the download went back in time up to 7 times, for good.

**Cause.** The viewer's listing sealed the broadcast after the registrars' 10 s. Every later segment was late, and late segments got their positions as they arrived, so live ones overtook the backlog.

**Fix.** Listings seal nothing, a resumed broadcast waits for its backlog, and every new request sorts the positions; see [the design](../reader-independent-recordings.md).

**Cost.** The reloaded playlist of a publisher that has disappeared ends after about 42 s instead of 10 s.

**Test.** `ReaderIndependenceTest`, `SealTest.ListingDuringAnOutageOfThePublisherDecidesNothing`, `HlsListingTest.NewRequestsGetAMisorderedRecordingInOrder` and `EachReloadedPlaylistKeepsItsOrderAndItsNumbersAfterATrim`.
