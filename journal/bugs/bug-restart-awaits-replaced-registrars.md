# A restart waited for registrars that had long been replaced

Found by independent testing of the cell agreement. An edge missed two replacements whose old members stayed down and in the topology.
After a restart of every node, no registrar voted.

**Cause.** The edge reported its stored cell as a former one. Nobody remembered that this cell had already ended.

**Fix.** A member that votes and has no former cell stores its cell as *activated*. Reports carry it, and it retires every older cell.

**Cost.** One more metadata write after a change of cells.

**Test.** `CellChangeTest.RestartIgnoresACellThatTwoReplacementsHaveSuperseded`.
