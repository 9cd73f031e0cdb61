# An unforced removal relied on the count of one lagging member

**Found by** independent testing of operator procedures.

**Symptom.** One member had missed 40 segments, the second lost its disk, and the third was stopped and removed with the last copies. Listings were empty and stated no loss.

**Cause.** One running member of each shard was taken as able to count the segments without a reachable copy, but each counts only its own entries.

**Fix.** Half of each shard's members must run, and have recovered or kept their disks.

**Cost.** Otherwise the removal of any stopped node needs `--force`.

**Tests.** `ChangeSafetyTest.RemovesAStoppedNodeOnlyIfAReadQuorumOfEachShardHasCounted`.
