# A node that was rolled back kept the topology of its first upgrade

**Found by** independent testing of operator procedures.

**Symptom.** After a rollback to 0.3.1 and the addition of a region, the node's next upgrade ran with the earlier sites and answered 503.

**Cause.** That release leaves `configuration.bin` alone, and the migration ran only without that file.

**Fix.** That release commits to the metadata without writing `metadata-commits`. If the two times show that, the relay removes a document of version 1 that is no copy, and migrates again.

**Cost.** None.

**Tests.** `test_second_upgrade_uses_the_topology_of_the_rollback`.
