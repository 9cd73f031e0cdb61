# A short network change left clients at a distant edge

**Found by** independent testing of the clients, after [the fix for longer outages](bug-outage-selects-distant-edge.md).

**Symptom.** 30 s after their device had had no address for 0.3 to 0.6 s, half of the clients used edges at 180 and 280 ms instead of one at 30 ms. Over TCP all did.

**Cause.** The tunnel of a silent UDP session failed inside the device, which ended the session and counted as a failure of its edge. And any dead connection looks like a dead edge, so whichever other edge answered first kept the client.

**Options.** Letting the failed edge compete in every failover is a race between retransmission timers, and would delay the move from an edge that has really failed. Watching the device's address misses a NAT's new mapping.

**Fix.** A tunnel that has not reached the edge is opened again, and its session stays. After any failed connection, a client at a worse rank probes the better ones for 3 s, and returns, make before break, to one that answers and is 50 ms nearer.
A failed probe of the best rank ends them. Without that rule, independent testing showed that a restarted relay without a backbone answers for 2.3 s before it reports its isolation, which cost publishers up to 1.4 s of video.
A restart before the first probe is still missed. Waiting for 3 s of answers instead left clients at the distant edge in four of four runs; we did not find out why.
The probes also continue after a return, since clients otherwise stayed at a middle edge that had answered before the nearest.

**A false remainder.** In later runs of the independent reproduction, 2 to 6 of 8 clients ended at the middle edge. Its emulated link kept one order for the packets of all edges, so those of the near edge waited behind those of the distant ones,
and the clients rightly measured no gain. With one order for each edge, 0 of 24 did, against 8 of 24. The repository's script has no such order: it passed 42 of 42 runs, and 54 of 54 viewers returned after random outages of 0.1 to 5 s, over UDP and TCP.

**Cost.** After an edge's real failure, its clients that have moved 50 ms further make up to six more attempts there. A publisher's return is another session. Each return doubles the wait before the next, from 2 s to 64 s.

**Tests.** `NearerEdgeTest`, `ReturnsAtAKeyframeToANearerEdgeThatAnswersAgain`, `network_change_selects_distant_edge`.
