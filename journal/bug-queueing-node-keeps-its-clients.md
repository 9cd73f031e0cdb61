# A node with a long network queue keeps its clients

Left open by the design of [slow nodes](slow-nodes.md). With a queue of 500 ms at a publisher's edge, no frame arrived while every node was healthy.

**Cause.** Only a node without a quorum told its clients to move, and a channel stays up with a round trip of up to 3 s.

**Fix.** A [delayed node](../docs/sites.md#slow-and-draining-nodes) reports to its edge as an isolated one does. Advertising its links as down
was rejected, since its registrar and its store still work. A real relay answered 503 after 3.5 s, and 200 within 0.5 s of the queue's end.

**Cost.** A takeover for each publisher of the node, even if its viewers are local.

**Open.** The node waits 2 s, because a stall of all links looks the same until the neighbors' delayed advertisements have arrived, and would
move every client of the network. `QueueingNodeMovesItsPublisherWithinOneSecond` is the expected failure.

**Tests.** `QueueingNodeDeliversOrMovesItsPublisher`, `QueueingNodeTest`, `PartialFailureTest.QueueOnEveryLinkMakesNoNodeUnhealthy`.
