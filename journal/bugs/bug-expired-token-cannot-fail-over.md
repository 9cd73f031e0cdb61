# A registrar that missed a broadcast refused its failover

Known since the design of token expiry. A publisher whose token had expired was rejected at a failover, if one registrar had been cut
off since the broadcast's start.

**Cause.** That registrar could not tell an unknown broadcast from an unused ticket, and one refusal closes a claim.

**Fix.** It now abstains, and votes once the edge reports another registrar's vote. The edge rejects the claim when the abstentions
intersect every quorum. An ended broadcast is still refused, because every quorum has a member that knows of the end.

**Cost.** One more round trip in that case. A 0.3.0 edge takes the abstention for `unavailable`.

**Test.** `ExpiredTokenFailoverTest.FailsOverThroughARegistrarThatMissedTheBroadcast`.
