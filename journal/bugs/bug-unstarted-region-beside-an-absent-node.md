# An unstarted region beside an absent node has no replay

**Found by** independent testing of the fix for [a change beside an absent node](bug-change-beside-an-absent-node-stopped-listings.md).

**Symptom.** One node was down, and a site was added in a new region. Until that site's node started, the recordings that are named after the region had 503. Release 0.4.0 does the same.

**Cause.** A shard tolerates one silent region, and the region that has never started is a second one.

**Open.** No fix was attempted. The members could leave out the nodes that the same change has added, since those hold no earlier segment. The last relaxation of this rule caused [a wrong listing](bug-emptied-member-of-an-added-region-vouched.md), and a refusal is the safe side.

**Test.** `KnownIssueAddedRegionHasItsRecordingsBeforeItsNodeStarts`.
