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

**Without a tombstone.** Release 0.2.0 leaves no trace of its deletions, and no bounded set of ids covers a backup of any age. An age needs no trace: each entry now has the node that marked its newest
segment and that node's uptime, and each listing has the stores' current uptimes. An extent that every holder lacks is expired once the difference reaches its retention. The time under 0.2.0 is taken from
`storage/1/uptime`; it has no checksum, so it counts only here and deletes nothing. This costs 8 bytes for each entry in memory, three optional fields and the key `storage/2/rollback_uptime`. A real loss of a whole
extent is no longer stated after its retention.

**Limit.** If the marking node's metadata is restored too, its state equals that of a node that was down since the backup and has lost its segments, and stating a loss is the safer error
(`KnownIssueStatesNoLossIfTheIngestNodeIsRestoredWithTheMembers`). Uptimes are saved every 60 s, so each restart can prolong a false loss by as much. A deletion by `retention_bytes` without a tombstone is also stated until the retention age, and marks of 0.3.0 have no uptime until a holder registers them again.

**Tests.** `StaleMemberTest`.
