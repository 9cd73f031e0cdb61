# A member that had missed an expiry reported it as a loss

**Found by** independent testing of client histories.

**Symptom.** After a pause, a downtime or a restored backup of one index member, deleted segments were `lost_segments`, HLS answered 410, and
`zephyr replay` of the stream's next broadcast exited with 1.

**Cause.** An expiry is registered at a majority. Those members delete the entry first, and the stale one was then all that a lookup found.

**Fix.** A member erases an entry that a quorum of the others lacks, which that quorum's lookups already take as absent. It checks at its
recovery, and once when no holder has registered the entry in time. A lookup with a quorum ignores members that have not recovered.

**Cost.** One lookup for each stream whose holders have all failed.

**A whole cell.** A backup of every member passed its entries on, as did a stale member during a restart of its cell, and the stores had dropped their tombstones. They now keep
the ids of deleted extents for another `retention_age`, at most 72 h, under `storage/1/released_tombstone/`. A rebuild reads them with the catalogs, and expires an entry
that every holder has deleted. Listings do not use them, because one holder's early deletion would hide the loss of the other's copy.

Independent testing of operations found the same after a region was added and removed again, and when a member returned while another was recovering. It also found that
a member of a cell of four never erased stale entries, because its recovery ended one answer before the quorum; the later answers now count
(`RestoredMemberOfACellOfFourErasesExpiredEntry`).

**Open.** Release 0.2.0 leaves no trace of its deletions, so after a rollback and a second upgrade they look like losses (`KnownIssueStatesNoLossOfSegmentThatTheOldestReleaseHasDeleted`). No fix was built;
each store would have to keep a list of its extents in the metadata.

**Limit.** Bounded state cannot cover a backup of any age (`KnownIssueStatesNoLossAfterRestoringABackupOlderThanTheRetention`). Nothing then tells an expiry from the loss
of both copies, and stating a loss is the safer error.

**Tests.** `StaleMemberTest`.
