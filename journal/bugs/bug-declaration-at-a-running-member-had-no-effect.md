# `zephyr recover` at the member that had kept running had no effect

**Found by** independent testing of operator procedures.

**Symptom.** One of three members was down, and a second had restarted. After the declaration at the third, the cell still accepted no publisher.

**Cause.** The second had that member's recovered state from before its restart, and never asked it again.

**Fix.** A recovery asks such a peer again when its advertised boot changes.

**Cost.** One more transfer of its table.

**Tests.** `ColdStartTest.FollowsTheDeclarationOfAMemberThatHasSentItsRecoveredState`.
