# Streams stayed live after a long pause of their registrars

**Found by** independent testing of the core. 0.3.0 has the bug too.

**Symptom.** Publishers left while a sole registrar, or a quorum, was paused for 25 s. Their streams stayed live for as long as their edge had another publisher of the cell.

**Cause.** On resuming, the registrar renewed the lease from a heartbeat that had waited in its socket, before it applied the edge timeout. The edge had
stopped resending its releases, because it relies on that timeout.

**Fix.** A registrar expires its leases before it handles a heartbeat.

Independent testing of that fix showed that a claim in the queued heartbeat still made the edge the holder, under a new lease. The registrar therefore
also applies the edge timeout on the edge's clock, between the end of its lease and the send time of its next heartbeat.

**Cost.** After a pause of over 5 s, edges claim their running sessions again at that registrar, as after a partition.

**Tests.** `ClaimTest.EndsStreamThatWasReleasedDuringALongPauseOfTheRegistrars`, `ClaimTest.EndsStreamWhoseClaimWasQueuedDuringALongPauseOfTheRegistrars`.
