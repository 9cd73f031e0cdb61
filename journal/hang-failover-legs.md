# The legs of a failover from a hung site

Target: a longest stall of 500 ms when a site with 4,800 phones hangs. **It is not met, and nothing here was kept.**

We timed each viewer in the client library, in `edge-loss.toml` shortened to 17 s, on 18 cores of a shared machine. One run, in ms:

| Leg | Limit | 50% | 90% | Last | Mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| Detection: the last packet to the probe | 180 | 188 | 213 | 239 | 202 |
| Handshake of the resumed session | 0 | 61 | 83 | 99 | 67 |
| Until the subscription is sent | 0 | 7 | 19 | 48 | 7 |
| Admission: until the edge answers | 0 | 21 | 65 | 121 | 73 |
| Until the first frame | 170 for a stream that the edge lacks | 68 | 157 | 232 | 152 |
| **Stall** | 350 | 349 | 423 | 553 | |

Two thirds are the silence and the round trip to the publishers. The rest waits for processors: in the burst, the load generator's threads are saturated for 60 to 80 ms, and the worker is
90% busy for 180 ms. Both profiles are flat. With one worker and 1,200 phones on eight cores, the longest stall was 458 to 526 ms in four runs.

On 16 cores, alternating, relays of 0.4.0 gave 617, 691 and 828 ms, and those of this release 714, 898 and 583, with the same failover code in the clients. The load generator was late in three of the six runs,
so they show no difference. All six broke `deadline`; we did not check why, but a view of half the length may lose half as many frames.

| Option | Result |
| --- | --- |
| Subscribe as the handshake ends, not at the next tick | Built and dropped. It removed the 7 ms, which did not show in the longest stall: 541, 490 and 461 ms against 522, 526 and 458. But 126 viewers on mobile links made 15 needless subscriptions instead of 1, since the tick also lets the old edge's reply arrive. |
| The subscription in the probe | Not built. It would save the handshake's leg, about 70 ms, but each radio stall would watch the stream elsewhere. The next edge could act on it only during a burst of resumptions, which needs a new message. |
| Probe after 115 ms, and subscribe after 180 | Not built. It hides the handshake, but an edge that is 15 ms late would send all its clients to probe its neighbor. |
| Take the stream from the next edge's transit | Not built. It would save up to 170 ms where that edge is the hub. Unless the hub also kept the frames since the hang, it would end the stall with frames that cannot be decoded. |
