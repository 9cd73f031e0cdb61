# The survivor of two sites lacked the times of a broadcast

**Found by** independent testing of client histories under faults.

**Symptom.** A broadcast that was recorded during a partition had `started_at` and `ended_at` `null` once its ingest site failed, long after the partition.

**Cause.** With two members, a write counts once one has it. Entries and positions were copied to the other later, but not the broadcast's times, nodes, region limit and seal.

**Fix.** Every read that both members answer merges those values where they differ. The assignment of positions, which follows each seal and waits for both members, is such a read.

**Cost.** One more merge for a read that overlaps such a write.

**Tests.** `SurvivorHasTheTimesOfABroadcastDuringAPartition`.
