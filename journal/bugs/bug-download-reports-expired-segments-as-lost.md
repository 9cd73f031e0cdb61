# A download reports expired segments as lost

**Found by** independent testing under random load.

**Symptom.** A download that overlapped a retention trim had status 410.

**Cause.** The listing learned of the trim from a store, after it had read the order, and the download counted every entry without media as lost.

**Fix.** Leading deleted entries count as trimmed, in playlists too.

**Cost.** None.

**Test.** `HlsListingTest.SegmentsThatExpireDuringAListingAreNoLoss`.
