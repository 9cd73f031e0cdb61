# Two streams on one connection kept renditions that did not fit together

**Found by** independent testing of the clients.

**Symptom.** With two streams of 3 Mbit/s on 5.2 Mbit/s, 58 to 66% of the video was decodable.

**Cause.** Each subscription compared its own bitrate with the whole downlink.

**Fix.** The transport sums its subscriptions' bitrates, candidates included, and each selects for its share.

**Cost.** One bitrate computation per write on connections with several streams.

**Tests.** `RenditionTest.StreamsOfOneConnectionTakeRenditionsThatFitTogether`.
