# Mass reconnects stalled the other streams of an edge

Found by independent testing at peak load.

**Symptom.** When 6,000 publishers of one edge resumed elsewhere within 1 s, at a round trip of 160 ms, its other streams stalled for 1.5 s.

**Cause.** An edge extends its one lease only once it has every revocation, and a registrar sent only the first 512 unacknowledged ones, so one batch per round trip.

**Fix.** New revocations leave at once, in as many renewals as they need, each with its offset. More than one batch is repeated once per heartbeat interval, and only while heartbeats arrive.

**Cost.** A revocation in a burst is sent about three times at a round trip of 250 ms. An edge of 0.4.0 still gets one batch.

**Test.** `MassTakeoverTest`.
