# The first metadata items of a broadcast were lost without a count

**Found by** independent testing of the client library.

**Symptom.** A viewer that missed the first five items in an outage had `lost_count` 0.

**Cause.** A reader took the first line of a source for its own start. Keyframes have no line before the first item.

**Fix.** A source that first appears after a keyframe has begun since then, so its earlier numbers are losses. The browser's reader has the same rule.

**Cost.** A viewer that stays on a name whose next broadcast relays another stream counts that origin's earlier items as lost.

**Tests.** `TimedMetadataTest.CountsTheFirstItemsOfABroadcastIfAGapCostsThem`.
