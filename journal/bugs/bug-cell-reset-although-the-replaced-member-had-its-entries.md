# A cell reset although the replaced member still had its entries

**Found by** `zephyr simulate --topology-changes`, in seed 1163.

**Symptom.** A member was unreachable when it was replaced, and another had lost its disk. When the first returned, the cell reset and ended its broadcasts.

**Cause.** The newcomer counted as a second lost disk. But a reset needs every node's answer, so it came only once the replaced member was running.

**Fix.** The remaining members store whom the step has replaced. A cold start fetches that node's entries, and takes its disk for the newcomer's if it has voted in the previous cell and its counter is not below a witnessed one. A returning member's former counter no longer marks its disk as lost.

**Not chosen.** Delaying the replacement while another member recovers would block the only repair of a cell with a dead member and a restarted one.

**Cost.** One small write for each replacement, and the surveys also carry the counters of former members.

**Open.** If the replaced node has lost its disk too or has left the topology, two of three disks are gone, and an entry of those two is nowhere.

**Tests.** `LostDiskDuringReplacementTest`; `KeepsTheNewestTicketIfTheReplacedMemberReturns` replaces a test that pinned the reset.
