# One host's lost capacity moved the clients of its whole site

**Found by** the sweep of partial faults. In 20 of the 24 cells with three nodes, the two healthy ones told their clients to move.

**Cause.** The host's buffer of 50 ms was below the 60 ms from which a queue counts as the host's. Its retransmissions became most of each link's load, so the site took its queue for that of the links, and lowered their capacities for all nodes.

**Fix.** A queue that overflows counts as a wait of 100 ms, so the host lags, becomes slow and moves its own clients. A link counts as queued only if most of its active channels are, and not only most of its load.
No healthy node moves its clients in those cells now.

**Cost.** With two active nodes, a link's lost capacity shows only when both have met the queue. The host's own viewers still stall for over 1 s in about half of the cells, as before.

**Tests.** `HostCapacityTest.MovesOnlyTheClientsOfThatHost`, `NodeReportTest.OneNodeWithMostOfTheLoadShowsNoQueueBesideActiveNodes`.
