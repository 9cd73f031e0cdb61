# SRT audio without a timestamp was dropped without a gap

Found by independent testing of the clients and connectors.

**Symptom.** With a timestamp in every fourth PES packet, 59 of 236 frames arrived.

**Cause.** The demuxer required one in each packet, as for video.

**Fix.** Such units continue the time of the previous one.

**Cost.** None.

**Test.** `TimesUnitsOfPacketsWithoutTimestamp`.
