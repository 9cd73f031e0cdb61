# One holder's retention hid the copy of a holder that was down

**Found by** independent testing of storage.

**Symptom.** A listing succeeded with 0 of 8 acknowledged segments.

**Cause.** An expiry report clears the retained segments, which only a running holder reports again.

**First fix.** An empty listing failed while a holder of an expired extent is silent.

**Further fix.** A listing with other segments still omitted the extent. The deleting holder now leaves the segments expected if it deletes
early, and another holder is absent and was not replaced by repair. Recording in the index which holders have deleted was rejected: a
holder that is lost for good never reports, so every expiry after a repaired loss would be stated as a loss.

That made the first fix unnecessary, and it was removed: independent testing of storage showed that it answered 503 for every expired recording
after a repaired loss. The same testing found that a restart forgot the replaced holders, after which each eviction was stated as a loss; they are on disk now, and holders
pass them on (`ReplacedHolderTest`).

**Its cost.** A metadata key under `storage/1/released_holders/` for each extent with a replaced or evicting holder. An extent that is deleted before its first verification is omitted for one round trip to the cell.

**Tests.** `ListingCheckTest.FailsWhenOneHolderDeletesItsCopyWhileTheOtherIsDown`, `StatesSegmentThatOnlyADownHolderRetains` and
`StatesSegmentAtEveryMoment*`; `ExpiryReportTest.StatesNoLoss*`.
