# A refused topology file was committed during a later restart

Found by independent testing of the operator's tools. A node retried its edited file each second, and the refusal ended when another node was down for 1.5 s.

**Cause.** Some refusals apply only to running nodes, and a starting node must retry, because its view is incomplete.

**Fix.** The node withdraws the request when a node that ran during a refusal stops, until its next reload or start.

**Test.** `ConfigurationCommitTest.ARefusedFileIsNotCommittedOnceANodeStops`.
