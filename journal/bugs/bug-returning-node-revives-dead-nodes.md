# The first node of a dead site revives the others for 1 s

Found by independent testing of the overlay. `/v1/edges` offered nodes that had been dead for 10 s, for 1 s after
another node of their site started.

**Cause.** The old advertisement applies again once a link is up, and the node waited 1 s for the others before it
replaced it.

**Fix.** It does not wait if every live neighbor advertises the link as down or just recovered. A neighbor whose channel has
a new boot id in its handshake also keeps a link that is down from coming up under the advertisement that names the previous one.

**Cost.** A restarted site is reachable one round trip later.

**Tests.** `PartialFailureTest.FirstNodeOfADeadSiteRevivesNoOtherNode`, `DeadSiteTest.FirstNodeNeverRevivesAnotherNode`.

**A neighbor that has restarted meanwhile** knows no previous boot id. Comparing the handshake's id with the advertised one for equality would keep a
working link down, since a reopened lane has another id too. That id is the boot id mixed with a counter, and the mixing is invertible, so the
neighbor now tests whether a counter below 2^32 gives it. All releases derive it this way (`FirstNodeRevivesNoOtherNodeAtARestartedNeighbor`).
