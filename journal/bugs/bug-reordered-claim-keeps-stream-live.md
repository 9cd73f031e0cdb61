# A reordered claim kept a stream live without a publisher

**Found by** independent testing of the core.

**Symptom.** With 5% loss on one link, 4 of 80 streams whose publisher left just after its acceptance were still live after 45 s. Viewers got no end,
and the playlist lacked its last segment, for as long as the edge had another publisher of that cell.

**Cause.** A link retransmitted the claim after its release. The registrar made the edge the holder again, and the edge's heartbeats renewed that lease.

**Fix.** A registrar remembers each edge's newest heartbeat with a release, and its highest released request id. It ignores a claim in an older heartbeat
unless the id is higher. Ignoring all requests of overtaken heartbeats would delay new claims at every reordering.

**Cost.** A claim that is overtaken by the release of a later request waits for the edge's retransmission, about 200 ms and a round trip.

**Test.** `ClaimTest.EndsStreamWhoseClaimArrivesAfterItsRelease`.
