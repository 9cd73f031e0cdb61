# A superseded ticket resumed after a change of regions or cells

**Found by** review of the generation floor. A publisher that slept through a later broadcast and the full stop resumed with its old epoch.

**Cause.** The name's new home had no entry for it. The floor orders only new tickets.

**Fix.** The survey at the restart hands over the stored entries of moved names, in pages. While a reachable node is still sending pages, a claim whose ticket
the cell has not issued waits. Refusing all such tickets would have ended every running broadcast whose name had moved.

**Cost.** A former home keeps its moved entries in memory, and sends them again at each restart of the whole cell.

**Test.** `CellMoveTest.RefusesATicketThatALaterBroadcastHasSuperseded`.

**Removed members.** Independent testing of operations removed a name's home region, and its superseded ticket resumed. If a quorum of a former cell has left the
topology, a recovering registrar now raises the [deleted generation](bug-registrar-never-deletes-names.md) above all earlier ones, and discards the entries that were
handed over, because the remaining members may have missed the takeover. The cost: running broadcasts of the moved names have to start anew
(`RemovedQuorumTest.RefusesASupersededTicket`).
