# One lost disk during the replacement of a dead registrar reset the cell

**Found by** the simulator with topology changes.

**Symptom.** While the newcomer could not recover, as with a full disk, the loss of one other disk ended the cell's broadcasts.

**Cause.** An entry of the dead member and of the lost disk might be on no member, so the newcomer counted as lost too. A learner would not help: the former cell has then lost two of three members.

**Fix.** After a replacement in a cell of three, the remaining members merge each other's entries at once, beside the newcomer's recovery. A member that has done so has every entry, and says so; the newcomer then does not count as lost. Before that merge, the entry can really be gone, and the reset stays. The flag was [at first only in memory](bug-replacement-of-a-restarting-member-reset-the-cell.md).

**Cost.** Each remaining member fetches the other's table once.

**Tests.** `MergedReplacementTest.KeepsTheTicketsOnceTheOtherMemberHasMergedTheEntries`.
