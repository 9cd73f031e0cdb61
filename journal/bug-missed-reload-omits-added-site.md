# A node that had missed a reload sent no stream to an added site

**Found by** analysis of [the same fault with an added node](bug-missed-reload-stalls-own-site.md).

**Symptom.** Viewers at the added site got no frame of that node's streams, while every node was healthy.

**Cause.** The routing graph had only the sites of the local topology.

**Fix.** The graph also takes the links of any other site that both ends advertise as up. Such a site carries no transit to a configured one,
because it may be about to be removed. Viewers on separate relays get 150 of 150 frames instead of none.

**Cost.** Until its reload, the node's metrics and traces omit those links. While it holds an advertisement of such a site, each graph update scans all advertised links.

**Open.** A site advertises only the links in its advertiser's topology. If that node has missed the reload in every linked site, the added site has no
link, and its `/healthz` answers 503. The change of the graph does not cover that, and no change of the advertiser has been tried;
`KnownIssueStreamReachesASiteThatTheAdvertiserOfItsOnlyNeighborLacks` is the expected failure.

**Tests.** `PartialFailureTest.StreamReachesASiteThatTheTopologyOfItsIngestNodeLacks`, `AddedSiteTest.StreamReachesALinkedSiteThatTheTopologyOfItsIngestNodeLacks`.
