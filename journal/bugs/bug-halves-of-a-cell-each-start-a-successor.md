# Each half of a cell started its own successor

Found by running `RandomCellChangeTest` with 6,000 seeds. The halves of a cell of two or four were cut off from each other, and restarted with
different files. Both new cells voted, and accepted two publishers.

**Cause.** A successor needed half of the former members. That ends the former cell, but two halves need not intersect.

**Fix.** It needs a majority.

**Cost.** If half of such a cell is dead, a stop with a change of cells must also remove a dead member from the topology.

**Test.** `CellChangeTest.HalvesOfACellDoNotEachStartASuccessor`.
