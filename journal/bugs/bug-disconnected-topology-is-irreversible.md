# A change that disconnected the voters could never be corrected

Found by independent testing of the operator procedures. A transit site was removed without a link in its place. Neither half had a majority, and no procedure could add the link.

**Cause.** Nothing checked the links, and votes travel over them.

**Fix.** Such a change is refused, as is one whose only path leads through a site that is not running. A leaving transit site stays until its successor runs. A node uses the added links of its own edited file before they are committed, which joins halves that exist already.

**Test.** `ChangeSafetyTest.RefusesATopologyThatDisconnectsSites`, `KeepsATransitSiteUntilItsSuccessorRuns` and `NodeUsesTheAddedLinksOfAFileThatAsksForAChange`.
