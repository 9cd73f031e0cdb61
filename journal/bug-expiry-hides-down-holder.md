# One holder's retention hid the copy of a holder that was down

**Found by** independent testing of storage.

**Symptom.** A listing succeeded with 0 of 8 acknowledged segments.

**Cause.** An expiry report clears the retained segments, which only a running holder reports again.

**Fix.** An empty listing fails while a holder of an expired extent is silent.

**Cost.** A stream that has expired everywhere gives 503, not 404, while a former holder is down and the index has its entry.

**Still open.** A listing with other segments omits the extent (`KnownIssueStatesSegmentThatOnlyADownHolderRetains`). Failing it too
would end replay after one site failure. The index needs to record which holders have deleted; that has not been tried.

**Test.** `ListingCheckTest.FailsWhenOneHolderDeletesItsCopyWhileTheOtherIsDown`.
