# A TCP viewer's estimate stayed low after a dip

**Found by** independent testing of the clients; a property test found the case of renditions.

**Symptom.** Video returned 6 to 12 s after the downlink had recovered. With renditions, a viewer could stay on the second one for good.

**Cause.** A probe could hardly show more than the estimate that sized it: the meter subtracted 3,000 bytes from as few as 4,096, and
divided by a sample interval of up to 150 ms, which exceeds the probe's duration. Probes were also up to 4 s apart.

**Fix.** The meter samples closely around a large write, and subtracts less on a slow path. A viewer without video gets longer and more
frequent probes. A bitrate ratio is taken only from two settled meters, since it may never be measured again.

**Cost.** Padding takes up to 20% of a downlink that is too slow for video, in place of 4%.

**Tests.** `FrameSelectionPropertyTest` and `RenditionPropertyTest.ReturnsToTopRenditionWithin45SecondsAfterAnyHistory`.
