# The addition of a third site moved every client

Found by independent testing of the operator procedures. With no fault, both edges told their clients to move, and most viewers lost up to ten frames.

**Cause.** Every cell grew from one member to two in one version. Until the newcomers advertised their recovery no cell had a quorum, and a node without any quorum is isolated.

**Fix.** A node does not become isolated while both members of a cell of two run and one has recovered. Every edge lacks that quorum, so a move gains nothing.
Growing one cell at a time was the other option, but leaves the bug in a deployment of one region.

**Cost.** If a member of a cell of two restarts so quickly that no node sees it absent, the clients of the other nodes stay during its boot.

**Test.** `ThirdSiteAdditionTest.IsolatesNoEdgeWhileEveryCellGainsItsSecondMember`.
