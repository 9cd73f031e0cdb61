# A member that had missed an expiry reported it as a loss

**Found by** independent testing of client histories.

**Symptom.** After a pause, a downtime or a restored backup of one index member, deleted segments were `lost_segments`, HLS answered 410, and
`zephyr replay` of the stream's next broadcast exited with 1.

**Cause.** An expiry is registered at a majority. Those members delete the entry first, and the stale one was then all that a lookup found.

**Fix.** A member erases an entry that a quorum of the others lacks, which that quorum's lookups already take as absent. It checks at its
recovery, and once when no holder has registered the entry in time. A lookup with a quorum ignores members that have not recovered.

**Cost.** One lookup for each stream whose holders have all failed.

**Limit.** A stale member that returns during a restart of its whole cell passes its entries on, and so does a backup of the whole cell
(`KnownIssueStatesNoLossAfterEveryMemberIsRestoredFromABackup`). The stores have dropped their tombstones by then, so nothing tells an expiry from the loss
of both copies, and stating a loss is the safer error.

**Tests.** `StaleMemberTest`.
