# A low capacity estimate could not be disproved

**Found by** independent testing of the live core. After a capacity drop of 4 s, streams stayed shed for 37 s on the healthy link.

**Cause.** Only a load above the estimate disproves it, and shedding and pacing keep the load below it. The estimate grew by 5% per second.

**Fix.** `CapacityProbe` supplies that load as padding while a degraded link sheds or has storage packets waiting. The two existing
rules of disproof, the channel's and the site's, then apply unchanged. Padding is parity of block 0, which every release already ignores.

Faster growth of the estimate, or dropping it for a trial, was rejected: both probe with real streams, which cannot be withdrawn within a round trip.
A short packet train from one channel cannot fill a link that many channels share.

**Cost,** while the capacity really stays low. Simulated, 20 Mbit/s of streams on 12 Mbit/s for 25 s, one run each:

| Nodes per site, one-way delay | Viewer-frames on time, before and after | Lost without being shed |
| --- | --- | --- |
| 1, 20 ms | 188,364; 186,624 | 0; 0 |
| 1, 125 ms | 182,112; 162,746 | 3,733; 1,968 |
| 2, 40 ms | 167,203; 137,749 | 3,241; 2,156 |

**Test.** `CapacityDropTest.RestoresEveryStreamSoonAfterTheCapacityReturns` missed 9,266 to 12,900 viewer-frames before, and none now.
