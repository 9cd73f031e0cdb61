# A catalog quorum that was restored from a backup omitted acknowledged segments

Found by comparing the documents with the listing promise.

**Symptom.** Both members of a shard were restored while the ingest node was down. The listing had 2 of 6 acknowledged segments, with status 200 and no loss.

**Cause.** The marker that says "this disk has the shard's history" is part of the backup. With a quorum of markers, a listing allowed any absent nodes.

**Fix.** The catalog uses the registrars' evidence: a copied data directory, or a rolled-back `metadata/`. Such a member stores that in its marker, and counts as one with an empty disk until it has the history, so a restored quorum needs every store's answer.
The first version still allowed the absent nodes of one region, since a segment has a copy in another. But that copy can have been at a restored member.
After `zephyr recover` without a settled member, the markers do not count either. That still allows one region, because the declaration is how a cell continues without a site.

**Cost.** After a restore or a move of a quorum's data directories, listings fail until every node has answered or is removed. After such a declaration, they fail while nodes of two regions are absent.

This fix missed [two procedures](bug-incremental-or-declared-restore-omitted-segments.md), [a restore in place](bug-restore-in-place-went-unnoticed.md) and [block snapshots](bug-block-snapshots-omitted-segments.md).

**Tests.** `RestoredQuorumTest`; `RestoredHolderTest`; `restored_quorum_omits_segments`.
