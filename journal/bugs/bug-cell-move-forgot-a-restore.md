# A move of a cell made its catalog forget a restore

**Found by** independent testing of the operator procedures.

**Symptom.** All members of a shard were restored while a holder of later segments was down, and listings failed as they should. After two members had been replaced by other nodes, listings had 2 of 5 acknowledged segments, with status 200.

**Cause.** One silent region is accepted if a read quorum of the members has kept its disks. Every node that had restarted counted as such a member, although a successor's disk says nothing about the shard.

**Fix.** A member counts only if its disk has had the history of those streams. The stored marker already lists its shards, so that outlasts a restart.

**Cost.** While a node is down, the listings of a newly added region's cell fail until that node answers or is removed, even if the cell's members are older nodes. [That was later lifted](bug-change-beside-an-absent-node-stopped-listings.md).

**Test.** `RestoredHolderTest.SuccessorsOfRestoredMembersAwaitTheOtherHolder`.
