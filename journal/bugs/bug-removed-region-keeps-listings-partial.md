# Complete listings stayed partial after a region's removal

**Found by** independent testing of operations.

**Symptom.** After the second region was removed, the listings of earlier recordings had `is_partial`, although they had every segment.

**Cause.** A cell of fewer than three has no quorum for lookups, and the index keeps the removed holders. With one region, every silent store made such a listing partial.

**Fix.** A store outside the topology does so only as the holder of a retained extent without durable segments, of which it may have had the only copies.

**Cost.** None. In such a cell, the former id of a renumbered node still counts as that holder until retention deletes the extent.

**Test.** `RemovedRegionTest.ListingIsPartialOnlyIfARemovedStoreHadASoleCopy`.
