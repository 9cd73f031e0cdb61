# A browser stayed at a cut-off edge

**Found by** independent testing of the clients.

**Symptom.** After a network change, about one browser viewer in ten reconnected to an edge whose site had lost its backbone, and stayed there without a frame, while two other edges were healthy. Release 0.4.0 did the same.

**Cause.** The client decided once, at the edge's status, whether another edge could be tried. After an outage of its own, all had failed within the last second.

**Fix.** While its edge is unavailable or does not reply, the client repeats its probes each second. It leaves an unavailable edge for a probe that reports itself available, so it does not alternate between two isolated edges.

**Cost.** A few connections per second from each client of an isolated edge, if no other edge is available.

**Tests.** `test_viewer_leaves_an_isolated_edge_once_another_has_returned`, and `test_viewer_stays_at_one_of_two_isolated_edges`, which also passed before.
