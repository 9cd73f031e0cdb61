# A client returned for ever to a nearer edge that refused it

**Found by** independent testing of the clients, as a regression of [the return after a network change](bug-network-change-selects-distant-edge.md).

**Symptom.** The nearest edge was full, so a publisher used the second. After one failed connection it claimed at the full edge after 2, 4, 8 s and so on, and each time superseded its own session. Viewers stalled for 0.5 to 0.7 s, and once lost 50 to 93 frames. Viewers repeated their subscriptions alike.

**Cause.** Each return counted as a new reason to probe, and a full edge answers pings. After the refusal, the publisher claimed again although its session still worked.

**Fix.** A refused return ends the probes. A publisher whose return fails before the acceptance keeps its session, and sends the held frames there. If the failed claim has superseded that session after all, it claims again.

**Cost.** A client stays at the farther edge if the nearer one was full only for a moment.

**Tests.** `RefusedReturnTest`, `ViewerDoesNotReturnAgainToAnEdgeThatRefusesIt`.
