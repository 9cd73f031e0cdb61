# With one region, `switch_edge` loses the frames that it holds

**Found by** independent testing of the clients. It was a regression of the hold in a one-region handover, and was never released.

**Symptom.** Over TLS at a round trip of 120 ms, 42 frames reached neither the viewer nor the recording, and the publisher reported success.

**Cause.** The hold's 400 ms included the setup of the next connection. Its timeout sent every held frame to the old session, which the
claim in flight superseded before they arrived.

**Fix.** If the old edge cuts the segments, the claim waits until its connection is established. The hold of `switch_edge` starts only then,
and every such hold lasts 400 ms plus a round trip from the claim's departure. A failed attempt withdraws that extension.

**Cost.** The claim leaves up to one tick and the claim delay after the handshake. In a drain, frames can be held for the handshake
and a round trip longer. A claim that takes the registrars about 400 ms can still meet the timeout.

**Tests.** `PublisherTest.HoldOfOneRegionSwitchStartsAfterHandshake` and the two tests after it.
