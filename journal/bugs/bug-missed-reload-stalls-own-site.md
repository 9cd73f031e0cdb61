# A node that had missed a reload stalled streams in its own site

**Found by** independent testing of operations. After a node was added to a site of two, 12 of 72 viewers got no frame, while every node was healthy.

**Cause.** The node with the former topology omitted the new node from the owners, so the site's nodes disagreed on them. It also dropped every packet for that node.

**Fix.** A node takes the owners of its site from the advertisement, and reaches one that its topology lacks through a relay, as it does a node behind a failed lane.
All 72 viewers of the reproduction get frames.

**Cost.** Until its reload, such packets take one more hop, and frames for the new owner are broadcast in the site.

**Open.** The routing graph has only the sites of the local topology, so such a node sends no stream to an added *site*.
Independent testing of the overlay showed the reverse too: a registrar that has missed the reload passes on no subscription to a publisher at the added site (2 of 4 streams).
Tried: the graph also took the advertised links of unknown sites. That delivered the streams to the added site, but was undone: with a majority of such registrars,
a publisher there was then accepted and reached no other site, instead of failing over.
`KnownIssueStreamReachesASiteThatTheTopologyOfItsIngestNodeLacks` is the expected failure.

**Test.** `MissedReloadTest.AddedNodeOfTheOwnSiteStopsNoStream`.
