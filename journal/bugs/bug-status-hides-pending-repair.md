# The status showed no single-region segment while repair was pending

**Found by** independent testing of operations.

**Symptom.** For 30 s after a holder stopped, `zephyr status` showed `0 only in this region` on every node. Removing the next node
on that evidence lost 5 of 8 acknowledged recordings.

**Cause.** Only a verification set the count, and a departure starts none for `replacement_delay`.

**Fix.** Each extent remembers which holder, in which boot, reported which segments. The count is derived from that and the network
view at every departure, restart and return. Segments that have not been verified count from the node's start, or from any departure.

**Cost.** About 100 bytes of memory per extent. An unrelated departure raises the count for up to 15 s on nodes that are recording.

**Tests.** `RepairTest.CountsSegmentsFromDepartureOfHolderUntilRepair` and `CountsSegmentsFromStartUntilVerification`.
