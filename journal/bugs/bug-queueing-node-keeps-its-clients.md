# A node with a long network queue keeps its clients

Left open by the design of [slow nodes](../slow-nodes.md). With a queue of 500 ms at a publisher's edge, no frame arrived while every node was healthy.

**Cause.** Only a node without a quorum told its clients to move, and a channel stays up with a round trip of up to 3 s.

**Fix.** A [delayed node](../../docs/internals/sites.md#slow-and-draining-nodes) reports to its edge as an isolated one does. Advertising its links as down
was rejected, since its registrar and its store still work. A real relay answered 503 after 3.5 s, and 200 within 0.5 s of the queue's end.

**Cost.** A takeover for each publisher of the node, even if its viewers are local.

**One-way queues.** A stall of all links delays both directions, so a queue in one direction towards several sites is the node's own, and needs only 250 ms of confirmation.
With a growing send queue, a real relay answered 503 within 0.7 s of the last frame instead of 2.3 s. Shorter queues now move clients too.

**Open.** Otherwise the node waits 2 s, because a stall of all links looks the same until the neighbors' delayed advertisements have arrived, and would
move every client of the network. We tried 400 ms for every queue: a growing queue on all links then made all ten nodes unhealthy,
and a node with a two-way queue still took 2.1 s. A receive queue takes about 2 s too. A [later change](../stalled-networks.md) fixed most of that.

**Tests.** `QueueingNodeMovesItsPublisherWithinOneSecond`, `GrowingQueueOnEveryLinkMakesNoNodeUnhealthy`, `QueueingNodeDeliversOrMovesItsPublisher`, `QueueingNodeTest`, `PartialFailureTest.QueueOnEveryLinkMakesNoNodeUnhealthy`.
