# A deletion removed the last entry of a reloaded playlist

**Found by** independent testing of client histories under faults.

**Symptom.** If a stopped broadcast was deleted before its successor had a segment, the last media sequence number went from 5 to 4.

**Cause.** A running playlist withholds its last entry unless that entry's broadcast is closed, and the listing omits deleted broadcasts.

**Fix.** A deleted broadcast gains no position, so it counts as closed.

**Cost.** None.

**Tests.** `DeletionOfTheLastBroadcastKeepsItsLastEntryAsAGap`.
