# A replaced site that kept its id skipped every check

Found by independent testing of the operator procedures. With the guide's first example, 12 of 36 acknowledged segments were lost, and the old hosts stayed a quorum beside the new ones, so two publishers were accepted. A new address for a running node did the same.

**Cause.** The planner identified a node by its site id and index, so it saw neither a removal nor an addition.

**Fix.** A change is refused if a site id gets both another name and other backbone addresses, or if a running node gets another backbone address. Assigning a fresh id instead would have made the same file invalid at the new nodes, which check its `id` keys against the deployment.

**Cost.** Another spelling of a running node's address needs a restart. A host that is only cut off counts as stopped.

**Test.** `ChangeSafetyTest.RefusesAnotherSiteUnderAKnownIdButAcceptsARename`, `RefusesTheIdOfASiteThatIsStillLeaving` and `ChangesTheBackboneAddressOfAStoppedNodeOnly`.
