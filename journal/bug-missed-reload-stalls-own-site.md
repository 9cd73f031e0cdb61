# A node that had missed a reload stalled streams in its own site

**Found by** independent testing of operations. After a node was added to a site of two, 12 of 72 viewers got no frame, while every node was healthy.

**Cause.** The node with the former topology omitted the new node from the owners, so the site's nodes disagreed on them. It also dropped every packet for that node.

**Fix.** A node takes the owners of its site from the advertisement, and reaches one that its topology lacks through a relay, as it does a node behind a failed lane.
All 72 viewers of the reproduction get frames.

**Cost.** Until its reload, such packets take one more hop, and frames for the new owner are broadcast in the site.

**Test.** `MissedReloadTest.AddedNodeOfTheOwnSiteStopsNoStream`.
