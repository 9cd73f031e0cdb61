# A restored registrar accepted a second or a superseded publisher

Found by the check of the impossibility proofs.

**Symptom.** An isolated node with a block snapshot from its time as a cell's sole member ran that cell again. After an undeclared restore of every data directory, a superseded ticket resumed.

**Cause.** A sole member took the silence of all other nodes for their failure, and a cold start trusted its disks unless a witness contradicted them.

**Fix.** A sole member waits for one other node, or for `zephyr recover`. A copied data directory counts as a lost disk. [Two cases](../incarnations.md#what-cannot-be-detected) stay open: a block rollback of every node that answers, and a former lone relay with that time's file.

**Cost.** The survivor of two sites needs the operator if it restarts. Moving the data directories of a quorum resets its cell.

**Tests.** `SoleMemberTest.WaitsForAnotherNodeAfterEveryBoot`, `IsolatedBlockSnapshotOfAFormerSoleMemberWaits` and `test_superseded_ticket_is_refused_after_an_undeclared_restore`.
