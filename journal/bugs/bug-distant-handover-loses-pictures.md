# A planned drain loses pictures if the two edges are far apart

**Found by** independent testing of the clients.

**Symptom.** With sites 200 ms apart, a viewer of `zephyr publish` lost the 60 pictures after the handover. With a next edge 180 ms
nearer than the draining one, it lost the two before it.

**Cause.** The hold ended 400 ms after the keyframe even if the old session had been superseded, so no session got the keyframe. And the
claim left at once, so its revocation reached the old edge before the last frames did.

**Fix.** Without an old session, the hold lasts until the acceptance, for `accept_timeout` at most. The claim waits for the old uplink's
queue and half the difference of the round trips, for 200 ms at most.

**Cost.** The held frames are later by that wait.

**Open.** The hold counts against the deadline, so the keyframe expires during a claim of over about 500 ms
(`slow_claim_expires_held_keyframe`, expected to fail). Dating it from its release would play it late. With a viewer near the edges, a round trip of 550 ms lost no picture.
Only the quorum's part of that wait is physical. Frames that follow the claim at once would save the client's round trip, but an edge accepts no media before the acceptance; that is not built.

**Tests.** `PublisherTest.HoldsFramesUntilSlowAcceptanceOnceDrainingEdgeIsSuperseded` and the two tests after it.
