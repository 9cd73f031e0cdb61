# QUIC clients stayed on an edge that no longer received their packets

**Found by** independent testing of client histories under one-way cuts.

**Symptom.** With a round trip of 50 ms, viewers stalled for 2.4 s, and the viewers of a publisher for 2.9 to 3.8 s. TCP clients stalled for 0.5 s.

**Cause.** The edge keeps sending keepalives while its packets are unanswered, and the client took each for a sign of a working edge.
It left only when their backoff exceeded its silence timeout.

**Fix.** After the edge's alarm, only feedback, an echo, a complete message or a tunneled packet counts as activity. An uplink stall now raises
a suspicion, as on TCP. So that its end causes no failover, the client probes its edge at once when another edge has answered.
The stalls are now 0.45 and 0.7 s.

**Cost.** A one-way uplink stall is subject to `access_stall_timeout` about 2 s sooner.

**Test.** `test_viewer_leaves_an_edge_that_no_longer_receives_its_packets`: 3.5 s before, 0.7 s now.
