# With two sites, a name with over 3,000 broadcasts gets no acknowledgements

**Found by** independent testing of the catalog.

**Symptom.** No segment was acknowledged in 150 s, and its playlists had status 503.

**Cause.** An acknowledgement waited for a position that the full order could never give. The extents of a backlog also got their positions one at a time.

**Fix.** Nothing waits for an order at its limit, and a backlog shares one listing. Finished playlists and downloads need no positions. Letting a failed listing fail all of its extents made it worse: their commits then waited in the queue of retries.

**Cost.** None. **Open:** a running playlist of such a name [needs `partial=1`](bug-long-order-refused-running-playlists.md).

**Test.** `LongOrderTest.TwoSitesAcknowledgeBeyondTheLimitOfRuns`, `HlsListingTest.FinishedPlaylistNeedsNoCommittedOrder`.
