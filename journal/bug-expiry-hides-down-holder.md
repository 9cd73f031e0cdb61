# One holder's retention hid the copy of a holder that was down

**Found by** independent testing of storage.

**Symptom.** A listing succeeded with 0 of 8 acknowledged segments.

**Cause.** An expiry report clears the retained segments, which only a running holder reports again.

**Fix.** An empty listing fails while a holder of an expired extent is silent.

**Cost.** A stream that has expired everywhere gives 503, not 404, while a former holder is down and the index has its entry.

**Further fix.** A listing with other segments still omitted the extent. The deleting holder now leaves the segments expected if it deletes
early, and another holder is absent and was not replaced by repair. Recording in the index which holders have deleted was rejected: a
holder that is lost for good never reports, so every expiry after a repaired loss would be stated as a loss.

**Its cost.** The replaced holders are known in memory only. A store that restarts, has the last copy and evicts it states a loss until the index entry
expires. An extent that is deleted before its first verification is omitted for one round trip to the cell.

**Tests.** `ListingCheckTest.FailsWhenOneHolderDeletesItsCopyWhileTheOtherIsDown`, `StatesSegmentThatOnlyADownHolderRetains` and
`StatesSegmentAtEveryMoment*`; `ExpiryReportTest.StatesNoLoss*`.
