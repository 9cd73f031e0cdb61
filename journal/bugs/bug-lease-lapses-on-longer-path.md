# A longer path to the registrars stalled viewers

Found by independent testing of the live core. When a publisher's path to its registrars grew from 5 to 300 ms, its viewers stalled for 1.1 s.

**Cause.** An edge asks for a longer lease only after a renewal, which proves that it still receives. The first renewal on the new path took a round trip
and had expired on arrival, and the next one took another.

**Fix.** A registrar renews at once when its path to an edge grows, and the edge answers at once. The stall is 0.9 s. Asking without a renewal gave 0.6 s,
but [delays takeovers](../session-leases.md#a-site-that-stops-receiving).

**Cost.** One renewal and one heartbeat for each edge whose path grows by over 100 ms.

A path of 400 ms still stalled for 1.2 s, so [a longer grant](../session-leases.md#a-path-that-grows) has replaced this fix.

**Test.** `ClaimTest.LeaseResumesWithinOneRoundTripOfALongerPath`.
