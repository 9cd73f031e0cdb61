# A second upgrade revived the cell from before a rollback

Found by independent testing of the cell agreement. After a stop with a change of cells, a rollback, another change and a second
upgrade, the obsolete stored cell returned. With one member, it accepted a second publisher.

**Cause.** Older releases neither update the stored cells nor send a term, so the stored term outranked whatever they ran.

**Fix.** The metadata store reports that an older release has used it: 0.3.0 drops a byte of the integrity entry, and 0.2.0 creates
LMDB's lock file. The stored cells that differ from the file's are then discarded, and their successor gets a higher term, for the nodes
that were down meanwhile. A cell from an older release takes the local term, so versions decide. Its messages also count as its report;
without that, a former cell with older members never expired, and blocked a restart of the whole cell.

A rule on messages alone cannot tell an obsolete stored cell from a peer that has missed a change.

**Cost.** One byte and one key in the metadata. An LMDB tool that creates the lock file has the effect of a rollback.

**Tests.** `MixedReleaseTest.SecondUpgradeDiscardsTheCellStoredBeforeARollback`, `FollowsAHigherVersionFromAnOlderReleaseInALaterTerm` and
`FormerCellExpiresWithMembersOfAnOlderRelease`; `LmdbKeyValueStoreTest.ReportsUseByAnOlderReleaseUntilTheKeyIsErased`.
