# Adding a registrar while a member was down closed every session

Found by independent testing of operations.

**Cause.** A cell of four with one member down needs the new member's vote. That member waited for three recovered others, and for 2 s.

**Fix.** Recovery needs only a member of every quorum, which is two of four; so does the index. Quorums before and after an addition
intersect, so it needs no silence beyond that of the previous change. A step that leaves no live quorum is refused with the reason.

**Cost.** A node that reaches too few members refuses the reload.

**Tests.** `CellChangeTest.AddsAMemberWhileAnotherIsDown` and `RefusesAReloadThatLeavesNoQuorum`.
