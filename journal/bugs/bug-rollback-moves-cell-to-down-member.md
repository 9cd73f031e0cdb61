# The rollback of one node stopped a cell

Found by independent testing of operations. A reload had added a site and kept the default cell. The new site was down when a node that
is no registrar was rolled back to 0.3.0. Every session of the cell ended, and none was accepted until the site returned.

**Cause.** The kept cell yielded to the file's cell, whose members recover only from all of the others. The same happened if one
of them ran an older release and had refused the reload.

**Fix.** The kept cell yields only once the file's cell can recover. It still yields at once if no live member of the file's cell is
upgraded, because that cell may then have a quorum already.

**Cost.** The older node accepts no publisher of that cell until the move. A member that fails during the 3 s of the move blocks it, as
in any restart of a whole cell.

**Tests.** `KeptCellTest.*`.
