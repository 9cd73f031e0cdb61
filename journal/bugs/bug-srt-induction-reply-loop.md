# Two relays answered each other's SRT handshake replies for ever

**Found by** independent reading of the code against its protocols.

**Symptom.** One induction request with another relay's address as its source caused 20,000 datagrams per second, without end.

**Cause.** The parser ignored the version, so a reply to an induction was itself a valid induction.

**Fix.** An induction must have version 4, as every caller's has; replies have version 5.
The other UDP listeners were read for the same mistake. A QUIC Retry and a resumption's rejection are no requests, STUN answers only binding requests, and the backbone and the document exchange answer only signed datagrams, at configured addresses.

**Cost.** None.

**Tests.** `SrtHandshakeTest.NoReplyWithoutACookieCheckIsARequest`.
