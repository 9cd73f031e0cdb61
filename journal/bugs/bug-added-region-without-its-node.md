# An added region whose node did not start made running nodes unhealthy

Found by independent testing of the operator procedures. The two nodes that the new cell borrowed answered 503, its names accepted no publisher, and the previous topology never completed.

**Cause.** The first members of a cell recover only together, and one had not started.

**Fix.** The cell starts on running nodes, and moves to its members by ordinary steps. `--force` replaces a first member that is lost before the cell has started. Delaying the cell was rejected, because release 0.4.0 refuses a document with a region that has no cell.

**Cost.** Adding a region takes up to four steps of 2 s more, so `TopologyChangeTest.AddsARegion` now waits 15 s, like the other moves of a cell, instead of 8 s.

**Test.** `ChangeSafetyTest.CellOfAnAddedRegionStartsOnRunningNodes` and `ForceReplacesAMemberWithoutWhichANewCellCannotStart`.
