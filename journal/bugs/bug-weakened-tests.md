# Tests that had been weakened

Found by a review of the tests' history. Each was made strict again, with this result:

| Test | Weakness | Now |
| --- | --- | --- |
| `run_scenario` | Repeated a saturated run, and passed an inconclusive one | One run on its own cores; an inconclusive one is a skip, and three with violations fail the phase |
| `test_audit.py` | No timing, last-frame or edge-list rules | All rules, unless its clients lag for over 5% of the run |
| The audit's checker | Excused frames after an outage, 400 ms of SRT and 2 s of keyframe wait | Reports each under its own rule; the SRT one occurs in every run |
| The audit's HTTP-FLV viewers, `node-faults`, `slow-node` | No stream affinity | With it; `test_default_clients.py` adds QUIC and publishers without keyframe requests |
| The browser's expired token | No WebTransport | Both transports |
| The isolated edge | Accepted a run without a gap | The other edges are full, so it requires the gap |
| `WhepLastMileTest` | 600 queue drops, a lower estimate | The first bounds, which hold again |
| `test_live_timeline.py` | An earlier publisher, an ignored timeout, no durability | Waits only for `/healthz`, requires the response's end and durable segments |
| A whole cell's restart | No `single_publisher` | Requires exclusivity, and a reconnect within 2 s of the registrars' 2 s of boot silence; it took 2.3 and 2.4 s in all |
| Enhanced RTMP, ffmpeg's WHIP | Always skipped | Run with conda-forge's ffmpeg |
| Inline workers under ThreadSanitizer | Printed their count | A count of 0 is a skip |
| Intra refresh | No B-frames | Plays from its start, but Chromium cannot seek in it: an expected failure |
| `SessionCluster` | Every node appeared recovered, so the test of a dead member's replacement passed without its fix | The view has each node's state |
| `SiteIdExchangeTest` | Did not count writes and restarts, or check who gets a reply | Does both, and parses no datagram as a link's |
| An ingest node that missed a cell's reload | Only counted acknowledgements | Also a new extent, the recovery of every index replica, and a replay |
| A neighbor with a backlog | Only urgent packets, with 10% of retransmissions | Also ordinary packets, with the first bound of 5% |
| Slow viewers of renditions | No `deadline` | No late frame, 99% for the fast viewer; the slow viewers' ratio is an expected failure |
| A flapping link; a slow node's return | 16 advertisements for 20 flaps; no hysteresis | After [two fixes](bug-flapping-link-delays-other-failures.md): the hysteresis, and 8 for 10 flaps, but only after 2 s of changing delays. The first setup, one step of the delays, still allows 25 for 20 flaps. |
| The keyframe pacer | No lossy links | With them. A full link with little loss is now paced too, so that case expects 2.2 s, not 0. |
| Digests during congestion | Deleted with the detector that omitted them | `SendsDigestAfterEveryOutage`; `SharedQueueTest` also drains after outages of all links |
| The fault campaign | No `deadline` for the rest of a run after a drift or an asymmetric boot | Suspended only while such a fault meets an asymmetric link. Seeds 1 to 900 passed even without that. |
| A lossy uplink, a delayed path, a lossy advertiser | Larger sites, shorter links, or only a unit test | `DistantTwoNodeSiteTest` and `DistantThreeNodeSiteTest` have the faults and site sizes of the reproductions, which also passed again. |

**Not restored.** The fault campaign checks no listing without an index quorum while a disk is unrepaired; one of those 900 seeds then shows
[an open bug](bug-listing-without-quorum-assumes-repair.md). Only its long path faults check `stall`, which is not promised under overlapping faults.
The browser's failover is tested against a mock WebSocket, and no longer against its 1 s bound on real relays (826 ms when last run).

**Not fixed: slow viewers.** Behind 1.2 Mbit/s of TCP, viewers that join a stream of 1.5 and 0.45 Mbit/s lost frames for their
first 3 to 6 s, and one got no frame for 3.8 s. They lost none afterward. No fix was attempted.

**Freezes.** `max_picture_freeze_ms` is what a viewer sees. Without keyframe requests it equals `max_freeze_ms`: a light `slow-node`
lost 7 of 32,499 frames, had a longest stall of 295 ms, and froze a picture for 1,568 ms. The testbed's `stall` still counts
undecodable frames as progress, and so does the audit's for publishers without keyframe requests. Neither figure includes a
freeze during an edge's failure.

**Cost.** One more phase of `make test`, whose longest test takes 80 s.
