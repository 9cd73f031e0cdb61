# An absent node delayed `recording.completed` by 64 s

**Found by** independent testing of client histories under faults.

**Symptom.** If a store or the edge had been absent for less than 30 s at the last regular check, the event came 64 s later, or never if retention had trimmed the recording by then.

**Cause.** The monitor waited for stores as for edges, and its next check ignored when that wait would end.

**Fix.** A silent store only causes a recount at its return. The check follows when a silent edge has been absent for 30 s.

**Cost.** None.

**Tests.** `AbsentStoreDelaysNoCompletion` and `RecordingCompletesOnceItsEdgeHasBeenAbsentFor30Seconds`.
