# A registrar of 0.2.0 let an expired token start a broadcast

Known since the design of token expiry. During an upgrade, an expired token with an unused ticket was accepted at an upgraded edge.

**Cause.** The edge left the check to the registrars, with a flag that 0.2.0 ignores.

**Fix.** The edge sends such a claim only to a boot that has sent a cell report or a survey reply, which 0.2.0 lacks. It asks the others for the latter.

**Cost.** An expired token cannot fail over until a quorum of the cell is past 0.2.0, as in that release. The first such claim at a registrar of 0.3.0
waits for one retransmission.

**Test.** `test_expired_token_starts_no_broadcast_at_an_older_registrar`.
