# A rollback hung after a reload had added a site

Found by independent testing of the cell agreement. The node that was rolled back stayed unhealthy until the last one was.

**Cause.** The reload kept the default cell, while the older release derives another one from the file. Both have version 0, so each side
ignored the other.

**Fix.** The older release cannot be told the kept cell, because its index reads only the file. So the other nodes move to the file's cell
in a new term, as after a stop with a change, if at least half of the kept cell's members are upgraded or the sender.

**Cost.** Sessions pause for about 3 s. An idle older node that is no member of the file's cell sends nothing, and starts no move.

**Test.** `MixedReleaseTest.KeptDefaultCellYieldsToANodeThatWasRolledBack`.
