# One stalled handshake disabled the TCP fallback, and slowed every later reconnect

**Found by** independent testing of the client library.

**Symptom.** After a radio stall of 1.6 s, a client never connected again on a network without UDP. With UDP, each later change of address took 2.3 s.

**Cause.** The ticket kept the duration of the whole connection attempt as its round trip. The handshakes start two round trips after a resumption, which then exceeded the connect timeout, and the first retransmission waited as long.

**Fix.** The ticket has the round trip of the clock samples, which excludes queues and stalls, and follows each pong. It is at most 300 ms, because the next connection may use another network.

**Cost.** On a path of over 300 ms, a resumption sends its request again, and from 800 ms starts needless handshakes.

**Tests.** `ResumptionTest.TakesTheRoundTripFromPongsInsteadOfAStalledHandshake` and `LongRoundTripLeavesTheHandshakesMostOfTheConnectTimeout`.
