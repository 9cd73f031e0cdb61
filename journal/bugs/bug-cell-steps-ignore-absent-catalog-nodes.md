# Cell steps ignored absent catalog nodes

Found by independent testing of the operator procedures. Two registrar sites were replaced by sites of eight nodes, of which one each ran. The change completed, and 8 of 12 streams could be neither listed nor acknowledged.

**Cause.** A step waited only for catalog nodes that were running.

**Fix.** It compares each shard before and after, and waits for an absent node if the shard would gain an absent member, or give up a running one without a quorum.

**Test.** `ChangeSafetyTest.CellStepWaitsForEveryNodeThatGetsACatalogShard`.
