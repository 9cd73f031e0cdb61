# A stale holder made its peers evict newer recordings

Found by independent testing of operations. With `retention_bytes`, restoring one node from a backup deleted 13 of 20 acknowledged recordings
in both regions. A node that returned from an outage left 9 with one copy.

**Cause.** Ages count the local uptime, so they stand still in a backup and during an outage. Repair sent those ages. A peer accepted extents
that it had evicted itself, ordered them after newer ones, and evicted those.

**Fix.** A store keeps the segments and the uptime of each extent that its size limit evicts, as long as the released tombstone. An inventory
request names the sender's newest segment. If the responder has evicted that segment, it answers with its age, and the sender uses the higher
age for all further probes and copies. So a store that never had the extent orders it correctly too. No copy is refused for its id: a store that
keeps older data accepts it, and so does a store that has evicted other segments of the extent. A store whose limit has been raised now
discards its eviction horizon, which made it refuse copies for which it had room. The sender's own retention is unchanged, so downtime deletes nothing.

**Cost.** One metadata entry and about 60 bytes of memory per evicted extent, for up to 72 h. One optional request field and two metadata keys, which
older releases ignore; the fix needs this release at the stale node and at a former holder. The first boot after an upgrade discards the horizon too,
so the store can accept old copies once more, and evicts them first.

**Tests.** `StaleHolderTest`. On real processes, both cases lose 0 of 20.

## Expiry by age

Found by independent testing of the fix. A peer that deleted the extents by age during the outage, and then filled up, had no record of them:
15 of 20 recordings were unavailable after one site failed. A store with `retention_bytes` now records those deletions too, at the same cost per extent.
Test: `ReturningHolderEvictsNoNewerRecordingAfterExpiryByAge`. On real processes, 0 of 20 are unavailable.

## Still open

- Found by independent testing of the fix: an ingest node that fails during a partition has the only copy of each extent's newest segment. No peer
  reports an age for it, so the whole extent is copied with the stale age. On real processes, 3 of 20 acknowledged recordings were deleted in every region.
  Tried: reporting the age if any lower index was evicted. A store then refused the second copy of a new segment
  (`StoreAcceptsANewSegmentAboveTheIndexesThatItHasEvicted`). Not implemented: subtracting the sender's uptime between the two segments, which omits
  downtime between them and so can age a new segment too; and an age per segment, which would limit the eviction to the size of the unreplicated segments.
  Test: `KnownIssueEvictsNoNewerRecordingForAnUnreplicatedSegment`.
- The stale store itself orders its old extents after some that repair sends to it. It evicts or refuses those, which keep one copy (14 of 20 on real
  processes) and count as `unrepairable_segments`. Tried: lowering the extent's uptime and the horizon in the store at each correction. 3 of 6 recordings
  still had one copy, because peers refill the store before its first verification. It would also let downtime count for `retention_age`.
  Test: `KnownIssueRestoredStoreEvictsItsStaleRecordingsFirst`.
- If no reachable store remembers the eviction, no node has the true age, and a full store still evicts newer extents for the stale ones. Segments carry no wall
  clock time, so they cannot be told from recent ones whose other copy is lost, which a full store must accept.
  Test: `KnownIssueEvictsNoNewerRecordingWithoutAnEvictionRecord`.
- A restart sets the uptime back by up to 60 s, so the order between stores is only that exact.
