# With two sites, a broadcast had no events if its registrar was lost just after the start

**Found by** the design review in [events.md](../events.md#three-holes-in-the-first-version).

**Symptom.** A publisher was accepted, the site of the sole registrar was lost within a round trip, and no event ever named the broadcast.

**Cause.** Only that registrar knew of the start until the next round of the event log.

**Fix.** The edge passes the start to the event member of the other site, and accepts the publisher after the reply. A session that is revoked meanwhile is accepted first, so that its events are true. The request is one that release 0.4.0 understands.

**Cost.** [One round trip](../events.md#a-copy-before-the-acceptance) for a start at the registrar's site. A failover does not wait.

**Tests.** `TwoSiteEventTest.BroadcastThatIsLostWithItsOnlyVoterHasEvents`, `BroadcastHasEventsIfItsOnlyVoterIsLostBeforeTheReport`, `StartThatIsSupersededDuringItsCopyIsAccepted`.
