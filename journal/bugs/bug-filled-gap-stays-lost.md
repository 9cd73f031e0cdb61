# A filled gap stays lost

**Found by** independent testing of the catalog.

**Symptom.** A segment was acknowledged after a listing had given its gap a position. The download had status 410 from then on.

**Cause.** The gap kept its position beside the segment's late one, and counted as a loss.

**Fix.** A new request keeps only the last position of each id, and a gap gets none while the publisher is expected back; see [the design](../reader-independent-recordings.md).

**Cost.** None.

**Test.** `HlsListingTest.NewRequestsGetAMisorderedRecordingInOrder`, `ReaderIndependenceTest`.
