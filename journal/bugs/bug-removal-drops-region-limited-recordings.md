# Removing two sites of a region dropped both copies of limited recordings

Found by independent testing of the operator procedures. 18 of 24 segments of recordings that were limited to one region were gone after an unforced change.

**Cause.** The planner assumed that the two copies are in different regions.

**Fix.** Two leaving nodes are not independent holders, so each counts the segment and copies it to a remaining node before it leaves; see [the handover](../node-handover.md).

**Test.** `LeavingStoreTest.CopiesASegmentWhoseOtherHolderLeavesToo`.
