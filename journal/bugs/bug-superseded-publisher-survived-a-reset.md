# A superseded publisher survived a reset

Found by the check of the impossibility proofs.

**Symptom.** A publisher was cut off and superseded, the cell lost a quorum of its disks, and so did the successor's edge. The first publisher resumed.

**Cause.** A reset kept a ticket if no remaining log had a successor, which proves nothing about the lost logs.

**Fix.** A reset refuses every ticket; see [the design](../incarnations.md#why-it-was-removed).

**Cost.** The reset ends every running broadcast of the cell. With two sites, one lost disk can cause it.

**Tests.** `CellResetTest`. It replaces the tests that required a broadcast to continue, as do the new expectations of `RemovedQuorumTest`, `RestartedRegistrarTest` and `test_lost_quorum.py`.
