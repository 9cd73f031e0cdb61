# After a failover, the catch-up needed a second intercontinental round trip

**Found by** independent testing of the backbone.

**Symptom.** Viewers on 4G resumed at a site without their streams, 255 ms from the publishers. Frames came after 0.7 s, and the picture of 3 or 4 of the 6 viewers only after 1.0 to 1.18 s.

**Cause.** The edge requested the group of pictures when the first undecodable frame had arrived.

**Options.** Near the publisher, the ingest node's recent frames often close the gap, and a request would replace them by a larger reply. A request in the expedited watch would be answered once for each of its two registrars, and two replies
interrupt each other's reassembly.

**Fix.** If the stream's registrar is 60 ms or more away, the request travels in the node's first watch, as for a fast start. A near registrar soon names the ingest node, and the request follows then if that is as far.
The first version asked only for the registrar's distance, which says nothing of the publisher's if the name has no region.

Of 30 viewers in five runs, 29 had their picture within 0.98 s, and one after 1.19 s.

A later wait of 1.24 s, one in 168, had three parts. That viewer had got no frame for 110 ms before the failure. Its last frame was then over 400 ms old when the next edge answered, so it subscribed there only at the silence timeout, 110 ms after the others.
Its catch-up also paused for 100 ms, presumably for a lost packet. The age of that frame is now taken at the start of the silence.

**Open.** Two of 132 viewers then still waited 1.01 and 1.03 s; the median is 0.85 s. The subscription leaves 0.27 s after the failure, the first frames arrive at 0.66 s, and the catch-up takes from 0.75 s to about 0.9 s.
In an earlier run with 1.02 s, it started 0.18 s late, which fits a retransmission of the reply across the ocean. Fetching only the missing frames would make that rarer, and is not built.

**Cost.** Such a failover fetches the group even if a keyframe is about to come.

**Tests.** `RequestsReferenceFramesWithItsFirstWatch`, `SubscribesAtTheProbedEdgeIfALossHasPrecededTheSilence`, `SpeculativeRequestIsAnsweredOnlyFarFromTheIngestNode`.
