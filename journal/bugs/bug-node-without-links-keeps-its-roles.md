# A node without links stops streams between other sites

Found by independent testing of the overlay, of client histories and of dependencies. One node of a site lost its paths
to the other sites and kept its in-site network. It stayed directory root, owner and first choice of `/v1/edges`, and
about 20 s later a third of the streams between other sites stopped. The same happened to a node whose monitored peers
in a linked site were all stopped.

**Cause.** A node is live by its in-site channel, and a link is up if any node has it, but a node could send to another
site only on its own channels. Messages went to a dead monitored peer rather than opening a channel to a live one, and
floods of such a node never left its site.

**Fix.** The site's reports already name the nodes with a channel to each linked site. A node hands its packets to one
of these gateways, and the first gateway floods for it. A message opens a channel to a live node. A node without any
link is not offered to new clients. Cost: one in-site hop for its traffic. Older nodes work as gateways for packets.

**Tests.** `PathFaultCampaignTest` (`node_without_links`, `dead_nodes`),
`PartialFailureTest.NodeWithoutLinksServesItsClientsButGetsNoNewOnes`.

A first version dropped messages for a site that was unreachable in the transit node's view. That delayed the first
renewal after a registrar's pause, and `TakeoverTest.SendsHeldFramesWithoutWaitingForTheNextFrame` failed in 14 of 30
seeds instead of 1.
