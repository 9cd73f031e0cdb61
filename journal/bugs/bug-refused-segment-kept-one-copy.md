# A segment that no other region had room for kept one copy (partly open)

**Found by** a review of [the size limits](../erasure-on-proof.md#when-a-full-store-may-delete).

**Symptom.** After the loss of its second copy, every store of the other regions refused a segment because of `record.retention_bytes`. It was then lost with its node, although another site of its own region had room.

**Cause.** Repair considered only other regions.

**Fix.** After their refusal, it copies the segment to another site of its own region, and keeps asking the others. That store must have no size limit: a full one could neither move the copy nor trim it, and would refuse all writes.

**Cost.** Both holders count the segment as unrepairable, and it has three copies once another region has room.

**Open.** Independent testing found that a store which fills up during the repair becomes unwritable, and is then not asked, so nothing is refused and no copy is made. Counting 30 s without a writable store as a refusal was built, and made that copy. It also gave a second copy to a test of listings that needs a sole one, and came too late to check the other fault tests that fill a region, so it was withdrawn.

**No fix is possible** if no such store exists. A second copy would exceed a limit that the operator has set, or displace newer recordings.

**Tests.** `RepairTest.CopiesToAnotherSiteOfItsRegionIfNoOtherRegionHasRoom`; `KnownIssueRestoresTheSecondCopyIfNoStoreHasRoomForIt` and `KnownIssueCopiesWithinItsRegionIfTheOtherRegionsStayUnwritable`, expected to fail.
