# After a region was added, expired segments counted as unreachable

Found by independent testing of operations. No store had a segment, but stopping a former holder gave "NO REACHABLE COPY" for at least 72 h,
so the wait for a node's removal did not end.

**Cause.** A new region takes over names from the other cells, which kept their index entries. Holders report repair and expiry only to the new
home cell. An entry has no stream name, so the former cell could not tell that it had moved.

**Fix.** After a change of regions every cell restarts as a whole, and reads the stores' catalogs. A catalog page now also names the stored or
just deleted extents of other cells. The member erases those entries, and does not merge them from other members again. An entry stays while all its
holders are absent, because the count is then correct.

**Cost.** In a rebuild, each member receives about 30 bytes per extent of another cell. One response field, which older releases ignore.

**Test.** `MovedStreamTest.FormerCellCountsNoExpiredSegmentAfterARegionIsAdded`.

## Still open

Found by independent testing of the fix. A member that reads no catalog keeps the moved entries. No data is lost.

- The sole member of a cell starts no `CatalogCollector`. Test: `KnownIssueSoleMemberCountsNoExpiredSegment`.
- If one member starts late, another can recover from a complete quorum. It keeps the entries that its failed rounds marked `is_merged`, and passes
  them on. Test: `KnownIssueCountsNoExpiredSegmentIfAMemberStartsLate`.

No fix has been tried. The candidates are a collector for a sole member, and resetting `is_merged` in each round. Both change every recovery, and the second
must not erase an entry that a holder has registered since the boot.
