# A lost disk just after the removal of a registrar let a superseded publisher resume

**Found by** reading the cold start while fixing [the reset during a replacement](bug-lost-disk-during-a-replacement-resets-the-cell.md).

**Symptom.** In a unit test, {a, b, c} became {a, b}, the newest entry was only on b and c, and b lost its disk. If c had stopped or a restarted, the superseded ticket was accepted.

**Cause.** The merge of a also ended with the empty table of the unrecovered b, and a restart forgot that it was pending. One lost disk of two is no quorum, so the cell kept its tickets.

**Fix.** A registrar stores the last cell version in which it had no pending merge. Half of the disks count as a lost quorum if no other member has the current one. A merge without a quorum of recovered sources ends in a cold start.

**Cost.** The cell resets in that case, also if the removed member still has the entries. A field in the disk counter's record and one in the cold start's status.

**Tests.** `MergeTest.RefusesASupersededTicketAfterALostDiskAnd...`, in two variants.
