# Listings failed when a holder was lost just after it had refilled an empty store

**Found by** `test_hls_is_identical_after_each_holder_loses_its_disk`, in four of five runs.

**Symptom.** Without an index quorum, listings answered 503 for good, although the refilled store had every segment.

**Cause.** The empty store asked every 500 ms whether the other's repair had ended, so the confirmation followed the last copy.

**Fix.** As in a repair report, the answer names the segments that still lack their second copy, and the store confirms the repair itself once it
has them. A check that arrives before the view has its sender's boot is answered as soon as it has.

**Cost.** A new field of `RefillStatus`. The names were first limited to 64 extents, which left the bug for larger stores; they are now read once, in pages. If a third
store gets the copies, the confirmation still takes up to 500 ms.

**Tests.** `ListingCheckTest.ListsWithoutQuorumWhenHolderIsLostAsItHasRefilledAnEmptyOne` and `ListsWhenHolderIsLostAsItHasRefilledManyExtents`.
