# A dead registrar cannot be replaced after another member has restarted

Found by independent testing of the cell agreement. In a cell of three, the restarted member needs the dead one to recover, and every
node refused the reload that replaced the dead one.

**Cause.** The check of a reload required a recovered quorum, although recovery also completes from all other members.

**Fix.** A cell whose members are all live is accepted.

**Test.** `CellChangeTest.ReplacesADeadMemberWithoutWhichAnotherCannotRecover`.
