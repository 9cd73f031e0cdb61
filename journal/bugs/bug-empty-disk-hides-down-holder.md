# Without an index quorum, an empty disk hid the copy of a holder that was down

Known from the design of the index.

**Symptom.** One holder restarted with an empty disk while the other was down. A listing succeeded without their segments.

**Cause.** Only pairs of silent stores needed evidence of repair, and the empty store answered. After `replacement_delay` it even
reported that nothing depended on the other holder.

**Fix.** `RefillTracker`. A store with a new data directory asks whether it has run before. If so, each other store is unconfirmed until it has finished
its repair, or until a node knows a repair report about the pair. Listings and a rebuild of the index treat a silent, unconfirmed store like a silent pair.

**Cost.** The request `CheckRefill`, once to each site at a node's first start, and the metadata key `storage/1/refill`. Without a quorum, a disk that is
replaced while a store of another region is down and unrepaired fails all listings until that store returns or leaves the topology.

**Failed attempt.** A directory without a manifest first counted as new, so the upgrade of a store without segments looked like a replacement, and
`test_upgrade_reveals_recording_that_last_release_hides` failed in one run of ten. Only a missing directory counts now, or an
empty one, such as a mount point, beside a missing metadata database; independent testing of storage found that case.
A delayed first repair report replaced the final one, which left a store unconfirmed for good in 4% of the seeds of `RandomLossSequenceTest`; the two now share a
series number (`ReorderedReports`).

**Restored backups.** A backup is no empty disk, so it hid the down holder in the same way. The end of a store's log never falls otherwise. Each store now announces
it to one node of each site and to its own metadata, and a boot with a lower end counts as the loss of a disk. It costs at most eight calls and two metadata commits
per second while a store writes, and one call to each site at a boot. Catalogs and listings without a quorum wait up to 1 s for those answers.

| Rejected by counterexample | Why |
| --- | --- |
| Compare boot ids with the peers | It misses a backup of the last boot, and takes each rollback to an older release for one. |
| Distrust every restarted store | After a power failure from which one site never returns, nothing could confirm the others. |
| Count the writes in the metadata | A lost database beside intact segments would look like a backup. |

**Corrupt copies.** Without a quorum a store also names its suspect copies, except torn ones, and the listing states them as missing.

**Limit.** If no reachable node has an announcement that is newer than the backup, as with two sites, the state equals that of a store which was stopped at the time
of the backup. The listing then omits the segments, and is marked as partial.

**Tests.** `ListingCheckTest.FailsWithoutQuorumWhileOneHolderIsEmptyAndTheOtherIsDown`, `FailsWithoutQuorumWhenHolderDepartsBeforeItRefillsAnEmptyOne`,
`OmitsNoSegmentOfAStaleAndADownHolderWithoutQuorum`, `FailsWithoutQuorumWhileOneHolderIsRestoredAndTheOtherIsDown`,
`StatesSegmentWithoutQuorumWhileOneCopyIsCorruptAndTheOtherIsDown`, `FailsWhileRebuiltIndexLacksExtentOfAnEmptyAndADownHolder` and `ListsWithoutQuorumWhenReplacedHolderReturnsEmpty`.
