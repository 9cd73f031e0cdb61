# A catalog that started from block snapshots omitted acknowledged segments

**Found by** comparing the documents with the listing promise.

**Symptom.** All members were rolled back while both holders of a later segment were down. The listing lacked that segment and stated no loss.

**Cause.** A quorum of disks that looked intact allowed any absent nodes, and a snapshot looks intact.

**Fix.** A member that has booted is unverified until it has the records of a verified one, every node has answered, or the loss is declared. A client's listing needs one verified member.

| Option | Verdict |
| --- | --- |
| Treat such a shard as one without history | Built first. It also stops retention, deletions and, with two sites, acknowledgements. |
| Require a read quorum of verified members | Built. It also covers a running member that has missed the commit. But one member's outage and another's restart, with any node lost for good, then ended replay: two seeds of `RandomLossSequenceTest` failed. |
| Let all nodes witness the catalog's commit count | Not built. It detects nothing if the witnesses are absent or restored too. |

Two cases stay open: that running member, until it [has caught up](bug-lagging-member-never-caught-up.md), and a declaration, which must allow an absent region.

**Cost.** After a restart of all members at once, any absent node stops the listings of their shard, until it is removed or `zephyr recover` is run.

**Tests.** `RestoredQuorumTest.UndeclaredBlockSnapshotsOmitNoSegment`, `RestoredHolderTest`, `AbsentStoreTest`.
