# The first node of a dead site revives the others for 1 s

Found by independent testing of the overlay. `/v1/edges` offered nodes that had been dead for 10 s, for 1 s after
another node of their site started.

**Cause.** The old advertisement applies again once a link is up, and the node waited 1 s for the others before it
replaced it.

**Fix.** It does not wait if every live neighbor advertises the link as down or just recovered. The old advertisement still
applies for about one round trip.

**Tests.** `PartialFailureTest.FirstNodeOfADeadSiteRevivesNoOtherNode`.

**Open.** `KnownIssueFirstNodeOfADeadSiteNeverRevivesAnotherNode` shows that round trip. The neighbor would have to compare the
returning node's boot id with the advertised one before it counts the channel, but a lane's boot id is mixed with its generation, and
the first link-state message arrives after the channel is up.
