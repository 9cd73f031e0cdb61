# The generation fell after a disk replacement or a restore

**Found by** independent testing of the live core (the only registrar starts on an empty directory) and of operations (every node is restored from
a backup). Generations repeated, and viewers who had seen the earlier ones got nothing of the new broadcast.

**Cause.** The wall clock raised the floor only after visible damage or a missing answer. An empty directory looked like a first boot, and a backup
like a restart.

**Fix.** A backup cannot be told from the current disk, so every restart of a whole cell now raises the floor to the wall clock. For an empty
directory, each node stores the first boot id under which it saw each registrar, and tells a registrar that asks under another one. The checks for
damaged entries and departed registrars are special cases of this and are gone.

**Cost.** After a whole cell has restarted once, as a cell of one does at every restart, generations have 13 digits, and each media packet is 5 bytes longer.
The survey's messages and the stored floor have new optional fields.

**Tests.** `GenerationFloorTest.RisesToTheWallClockIfEveryMemberReturnsWithAnEmptyDisk` and `...IfEveryNodeIsRestoredFromABackup`. The test of the
surveyed floor now runs without a wall clock, which would hide it.

**What remains.** If no reachable node knows the earlier generation and the wall clock is behind it too, the generation can fall. The cell then has no
information from which to compute a higher one. It could only refuse every publisher until all nodes have answered, which a destroyed node never does, and
which does not help after a restore of all nodes. A lone relay on an empty directory is a new deployment.
