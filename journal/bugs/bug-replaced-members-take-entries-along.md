# Replaced members took the only copy of an entry along

Found by running `RandomCellChangeTest` with 6,000 seeds. If a second replacement came before the first one's new member had recovered,
the remaining members recovered from each other without an entry, and a generation repeated.

**Cause.** Removed members handed over their entries only after a stop, not after a reload.

**Fix.** They always do, and every member that has to recover asks for them.

**Cost.** A new member also surveys all nodes, and a removed one keeps a second copy of its entries in memory until it restarts.

**Test.** `CellChangeTest.RemovedMembersHandOverEntriesThatNoRemainingMemberHas`.
