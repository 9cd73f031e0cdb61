# A node with a lossy uplink damages the streams that it owns

Found by independent testing of the overlay. One of three nodes lost 80% of the datagrams from other sites, and viewers at a healthy node
lost 7 to 22% of their frames. The simulator showed the same for the datagrams to other sites.

**Cause.** Forwarding assumed that all channels of a link share their loss.

**Fix.** The bypass of a queueing neighbor and the choice of gateways now compare loss too. Both wait for the 600 ms of the loss bypass,
in which idle channels notice a loss of the whole link. The node keeps its streams, and exchanges their packets inside its site.
On real relays the longest stall is 0.71 s, and no later frame is lost.

**Cost.** One more hop inside the site, and a report to all of its nodes when a loss changes by 10 points.

**Tests.** `PartialFailureTest.StreamsAvoidANodeThatLosesDatagramsFromOtherSites` and `...ToOtherSites`.
