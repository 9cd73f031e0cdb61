# Streams stayed on a link that had lost most of its capacity

**Found by** the sweep of partial faults, in which lost capacity caused 130 of the 212 stalls of a picture.

**Cause.** Only the excess left such a link, beside an idle alternate. The rest lost frames at each error of the estimate and each further fall. The full link also held back the keyframes that the viewers who had left its site needed elsewhere.
In another group of cells, the advertised delay was a second behind a fast growing queue, whose samples are rare.

**Fix.** Below a fifth of its capacity a link is avoided like a lossy one, and costs 100 ms more; splits still use it. A link that ends at a delayed site paces no keyframes. A channel's reported delay is at most 100 ms below its last two samples.

Leaving at any loss of capacity gave the same in the sweep, but each false reduction of a full trunk would then move all its streams.

**Cost.** Streams take a longer path until the estimate has ended, and return within 10 s after that.

**Tests.** `PlacementTest.LeavesALinkThatHasLostMostOfItsCapacity` and `UsesTheRestOfALinksCapacityOnceTheAlternateIsFull`, two cells of `DegradationSweepTest`, and `ChannelTest.FollowsAFastGrowingDelayAndItsEnd`.
