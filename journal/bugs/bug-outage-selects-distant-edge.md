# A network outage left clients on an arbitrary edge

**Found by** independent testing of the clients.

**Symptom.** After 0.3 to 1.3 s without an address, 8 of 12 clients used edges 180 or 300 ms away in place of 20 ms.

**Cause.** With every edge failed, retries rotated through the list, and the first success stayed.

**Fix.** Each such retry also probes the ranks 1, 2, 4 and so on before its edge, and the first reply wins.

**Cost.** Up to five more connection attempts per retry while connections fail.

**Tests.** `NetworkOutageTest.ReturnsToNearestEdge`.
