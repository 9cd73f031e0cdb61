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

**Still open.** A restored backup or a corrupt copy is no empty disk (`KnownIssueOmitsNoSegmentOfAStaleAndADownHolderWithoutQuorum`).
Comparing boot ids with the peers would find most backups, but would take each rollback to an older release for one.

**Tests.** `ListingCheckTest.FailsWithoutQuorumWhileOneHolderIsEmptyAndTheOtherIsDown`, `FailsWithoutQuorumWhenHolderDepartsBeforeItRefillsAnEmptyOne`,
`FailsWhileRebuiltIndexLacksExtentOfAnEmptyAndADownHolder` and `ListsWithoutQuorumWhenReplacedHolderReturnsEmpty`.
