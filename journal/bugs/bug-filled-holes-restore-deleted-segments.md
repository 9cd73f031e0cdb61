# A copied data directory listed deleted segments

**Found by** independent testing of operations.

**Symptom.** After a move with plain `tar`, deleted segments were listed as durable until they were read, and healthy disks reported damage.

**Cause.** A hole was the only mark of a deletion, and the copy filled it with zeros.

**Fix.** Each erasure is also appended to the log file's `.erased` list. A listed record counts as erased only if all its bytes are
zero, so a stale or damaged list hides nothing.

**Cost.** A new, optional file beside each partly erased log file; older releases ignore it. Holes that they punched are not listed.

**Tests.** `SegmentLogTest.ErasedRecordStaysErasedInCopyThatFillsHoles` and `ErasureListHidesNoRecordThatHasItsBytes`.
