# A delayed path in a site of two nodes stops streams

Found by independent testing of the overlay. With 600 ms from one node to the other, 5 of 12 viewers got no frame, and both nodes were healthy.

**Cause.** A relay needs a third node, and both nodes measure the same round trip, so neither lagged more than the other.

**Fix.** A node counts that round trip as lag as far as its links queue too, which identifies a queue in its own host. Otherwise the
advertiser declares the other node slow, which then [moves its clients](bug-queueing-node-keeps-its-clients.md).
On real relays the longest stall is 0.72 s, and no later frame is lost.

**Cost.** One node carries the site until 30 s after the delay. Like any slow node, the other keeps its streams if the two core loads add up to over 80%.

**Tests.** `PartialFailureTest.SiteOfTwoNodesWithADelayedPathUsesOneOfThem`, `QueueingNodeTest`.
