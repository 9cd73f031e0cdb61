# A change beside an absent node stopped a cell's listings

**Found by** independent testing of the operator procedures and of the catalog.

**Symptom.** One node that was in no cell was down while a cell shrank from five members to three, or a region was added. The change completed, and the cell's listings had 503 until that node returned. For the added region, 0.4.0 had answered.

**Cause.** Three gaps in the evidence that a quorum has kept its disks:

1. A recovered member never asked the others again. After two quick steps, their answers were about other members.
2. A member that had run since the founding did not count, because its disk had been empty at its boot.
3. [A new member counts for nothing](bug-cell-move-forgot-a-restore.md), and all members of an added region's shard are new.

**Fix.** While a member lacks the history, it asks those members again that lacked it too. A disk counts once it has a marker. The members of an added region count unless a node that answers may have been rolled back: it is restored and has not regained its history, or has an unverified shard. A change of members no longer makes a shard verified.

**Cost.** One pull per second and such member, while the listings fail. A stand-in of an added region that restarts before the region's first node has answered counts as new again.

**Tests.** `ChangedShardTest`.
