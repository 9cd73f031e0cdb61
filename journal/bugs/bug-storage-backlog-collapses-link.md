# A backlog of segments collapsed the storage traffic of a link

**Found by** independent testing of the live core. After an outage of 15 s between two sites of eight nodes, acknowledgements fell behind for good, on a link with twice the needed spare capacity.

**Cause.** Each of the 64 pairs of nodes had its own window, and even their minimum sizes exceeded what the link carries in a chunk's lifetime. The first chunk of each
channel's queue was then always about to expire, so the capacity went to incomplete messages, and each timeout moved a segment to another pair.

**Fix.** After timeouts at two nodes of a site, a node's transfers to that site share one window. A window grows only with prompt replies. A channel whose first storage packet is late drops the older half of that queue.

While 240 segments were published, real relays acknowledged 309 after an outage and 271 after a site's loss, instead of 54 and 47.
Simulated with 32 streams of 500 kbit/s on 50 Mbit/s, the unacknowledged segments 59 s after the outage were:

| Before | Queue drop | Shared window | Both, minimum of one chunk | And growth only with prompt replies |
| --- | --- | --- | --- | --- |
| 933 | 501 | 85 | 18 | 34, with a sixth fewer retries |

**Hung stores.** Two of them then blocked the transfers to the other stores of their site: 1 segment was acknowledged in 4 s instead of 57. Windows are now separate while
another node's replies meet no queue (`TwoHungStoresDelayNoOtherStoreOfTheirSite`). That raises the 34 segments above to 84.

**Directions.** Independent testing also found that replays over a link's full direction throttled the recordings in its idle one. Each direction now has its own windows
(`TimeoutsOfDownloadsDelayNoUpload`).

**Open.** With 16 nodes per site and 16 Mbit/s to spare, the backlog still does not drain. The windows cannot shrink below one chunk.

**Tests.** `StorageBacklogTest.DrainsBetweenSitesOfEightNodes`, and the expected failure `KnownIssueDrainsWithOneMegabitPerNode`.
