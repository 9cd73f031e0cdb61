# New nodes form a second cell

Found by review of the cell agreement. New nodes that alone form a file's default cell, and start before they can reach any older
node, accept publishers beside the running cell. The two cells had the same term and version, so the split outlasted the partition.

**Fix of the split.** A node that has kept its cell, and hears of the file's one, raises its term. The new nodes then follow it, and the lower of two
sessions is superseded. `NewCellTest.YieldsOnceItReachesTheRunningCell` shows it.

**Still open** until the nodes meet: `NewCellTest.KnownIssueAcceptsNoSessionBeforeItReachesAnOlderNode`. Their files, disks and messages equal
those of a new deployment whose other sites have not started yet, which must work. Waiting for a majority of the nodes fails when the new ones are the
majority, and waiting for all would block every deployment that starts site by site. Only a step by the operator could tell the two apart.
