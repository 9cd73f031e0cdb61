# A registrar that returned to its cell counted as a lost disk

**Found by** the simulator with topology changes, in 2 of 1,200 seeds.

**Symptom.** One erased disk and a restart of all nodes reset a cell, long after its last change.

**Cause.** A member erased its disk counter when it left, and started at the lowest one when it returned. The witnesses kept the earlier, higher counter, so the next cold start took its disk for rolled back.

**Fix.** A member that leaves keeps its last counter in another field, and continues above it.

**Cost.** None.

**Tests.** `CellChangeTest.MemberThatReturnsToItsCellDoesNotCountAsALostDisk`.
