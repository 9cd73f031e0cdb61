# A seal made `recording.completed` omit segments

**Found by** independent testing of client histories under faults.

**Symptom.** Up to 26 of 60 broadcasts that ended around an outage of 4 s at their edge had an event with one or two segments too few, and no further one.

**Cause.** The edge leaves a failed commit of its sole copy to repair, and seals the broadcast. The monitor asked the edge only if the catalog had a gap entry, and then read only one page of its copies.

**Fix.** The monitor [always asks](../events.md#when-a-recordings-totals-are-final) the broadcast's nodes, and reads all their pages of it.

**Cost.** One more catalog read and a request to each node. The event waits up to 30 s for an edge that has just disappeared, also after a seal.

**Tests.** `SealDoesNotCompleteARecordingWhoseEntriesRepairHasYetToCommit`.
