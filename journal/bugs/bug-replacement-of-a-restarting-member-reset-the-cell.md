# The replacement of a restarting member reset the cell

**Found by** the simulator with topology changes, in 6 of about 1,000 seeds.

**Symptom.** One lost disk just after a replacement ended the cell's broadcasts, although the replaced member was running.

**Cause.** A cell of three grows first only while all its members vote. A member in the 2 s after its boot, or cut off for a moment, was replaced directly, like a dead one. And the member that had then merged the former cell's entries forgot that at its own restart.

**Fix.** The planner waits until a running member votes, and for 2 s after a member has left. The finished merge is stored.

A member that stays down is still replaced directly, and a disk that is lost before that merge still resets the cell.

| Option for that case | Verdict |
| --- | --- |
| Merge from the removed member when it returns | Not built. It has usually rebooted, and no witness vouches for the disk of a former member. |
| First exclude the member from the votes, and replace it after the merge | Not built. It closes the window, but adds a kind of member to the document and to every quorum. |

**Cost.** A running member that never recovers must be stopped before it is replaced.

**Tests.** `CellChangeTest.GrowsFirstIfTheReplacedMemberIsOnlyRestarting`, `MergedReplacementTest.KeepsTheTicketsIfThatMemberRestartsToo`.
