# One registrar with a stale end rejected a running publisher

**Found by** independent testing of client histories, from the code.

**Symptom.** A broadcast ended for lack of a session, and resumed while its edge could not reach one registrar. After its token had
expired, its next failover was rejected for good.

**Cause.** The edge took one `REFUSAL_NOT_RESUMABLE` as final, although a quorum knew the later session.

**Fix.** The claim is rejected only when the other members cannot form a quorum. The stale member votes once the session is accepted.

**Cost.** An end that has reached only a minority does not stop an expired token until the others end the orphaned session, after 10 s.

**Tests.** `StaleEndTest`, `ExpiredTokenFailoverTest.RejectsEndedBroadcastWhileOneRegistrarIsDown`.
