# An added cell waited for a first member that had just stopped

Found by independent testing of the operator procedures. One of three sites failed within 0.1 s after the addition of a region. That region's names had neither publishers nor listings, and both other sites failed their health check, until the failed site returned.

**Cause.** The first members of a cell start only together, and no step was planned while several of them were recovering.

**Fix.** If such a cell has no quorum and one member has been absent for 2 s, a running node of another site replaces it, and the cell stays in its import. That happens once: the absent member may have voted with another, which a second replacement could remove.
A start from a majority was rejected, because it is unsafe after one lost disk.

**Cost.** None. With three sites, the replacement needs the added node to run.

**Test.** `ChangeSafetyTest.AddedCellReplacesOneFirstMemberThatStopsBeforeItsStart`.
