# A third site did not bring the tolerance of three sites

Found by independent testing of the operator procedures. A deployment had grown from two sites to three, and the loss of one stopped a stream between the others.

**Cause.** A cell got its default members only when a member left.

**Fix.** The change that adds the third site also gives them to each smaller cell that the file does not list. `zephyr status` names a cell of fewer than three members in a larger deployment.

**Test.** `ChangeSafetyTest.ThirdSiteGrowsTheCellsThatTheFileDoesNotList`.
