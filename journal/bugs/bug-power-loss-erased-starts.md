# A power loss of all nodes erased the events of recent starts

**Found by** independent testing of client histories under faults.

**Symptom.** 18 broadcasts that were accepted just before the power loss had no events, although every disk was intact.

**Cause.** The facts were in memory or in unsynced logs. The registrars had the epochs on disk, but derived no start from them.

**Fix.** After a recovery without a running quorum, a registrar [presumes the start](../events.md#starts-that-a-power-loss-erases) of a stored session whose edge does not return.

**Cost.** A claim that was abandoned in the 12 s before the restart of a quorum gets a start and an end.

**Tests.** `PowerLossOfAllNodesAfterAnAcceptanceLosesNoEvent` and `RestartOfTheCellPresumesNoClaimThatItsEdgeReleases`.
