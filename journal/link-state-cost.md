# The cost of link state, and its feedback under overload

Target: `benchmarks/pause_recovery.py --nodes 360` is 99.9% on time before the pause on at most 16 cores, and recovers within 2 s. **It is not met**; see [the last section](#what-stands-in-the-way).

Most figures are from a proxy of that benchmark: the same 90 sites with 180 relays and half the clients, on 13 cores of a shared machine. It thus has 19% less CPU time per relay than 360 relays on 32 cores. Runs did not alternate, and two whose cores compilers took are omitted.

## Problem

The profile of the 360 relays was led by work per advertisement: watch trees, node statuses, shortest paths, snapshots for the storage thread, edge candidates, and their allocations. We logged why each advertisement was written.

| Phase | Advertisements per second | Reason |
| --- | --- | --- |
| Steady | 85 to 130 | Over 90% were edge loads. A worker's utilization includes its wait for a CPU, so it crossed the 15 points continually. |
| After the pause | 90 to 500 | The links' states, and then 50 to 140 base delays per second, each of which rebuilt all watch trees at every node |

We had suspected `is_counting_segments`, which every node could toggle at each departure. It did not appear.
The limit in a steady network is the routine rate of 10 advertisements per second, and a copy of each at every node.

## Changes

| Change | Gain |
| --- | --- |
| An edge load is urgent only if it halves or doubles the spare capacity | Steady advertisements fell from about 100 per second to 3 to 7, and link state from 120 to 8 kB/s per node. |
| A base delay rises only after 5 s | 50 to 140 per second after the pause became at most 5. |
| The graph takes only changed links, and searches only if a cost changed. Detour searches are lazy. Advertisements are flat and encoded once. Watch trees use one array and packed keys. Modules that concern nodes follow a membership version, and compare topologies by identity. | Not measured apart. In the two seconds after the pause, watch trees fell from 3.6% of the samples to 1.0, the graph from 2.8% to under 0.7, and the allocator from 7.2% to 2.5. No function exceeds 2%. |
| A node that waits for a CPU spaces measurements and view updates | Not measured apart. With the rows above, view updates fell from 22 to 4 per second. |
| [Former parents are unwatched](bugs/bug-former-parent-keeps-watch.md) | None within the 7 s that we sampled, in which the lingers dominate |
| An outage of all links withholds none | A unit test only. It changed nothing in `host_saturation`. |

One mistake: a table of 512 bytes inside `NetworkSnapshot` enlarged every `StorageCommand`, which is a variant. The fault campaigns found it, with their queue of 50 KB.

| Proxy | On time in seconds 4 to 10 | Cores then | Recovery |
| --- | --- | --- | --- |
| 0.3.1, one run | 2 to 95% | 8 to 11 | None in 9 s |
| 0.4.0, one run | 44 to 86% | 9 to 11 | None in 9 s |
| Before these changes, one run | 100% | 9 to 12 | None in 9 s |
| With the first four rows, two runs | 100% | 8 to 10 | 8 s; 2 s, with one later second at 98.7% |
| Two intermediate builds, one run each | 51 to 100%; 100% | 8 to 11 | 9 s; over 9 s |
| All changes, and [reports inside data](wake-up-cost.md), three seeds | 100% | 7.7 to 9.2 | 3, 2 and 2 s |

## Saturated hosts

The cases are those of [control-plane-growth.md](control-plane-growth.md#under-saturation), rebuilt: B has 500 streams of 20 to 60 kbit/s, 2,000 viewers and five recorded streams of 3 Mbit/s. It lost 3 s of frames even without a fault,
because one burst of segments fills a host's queue, all links of that host then seem to lose capacity, and the sites flood about 100 advertisements per second.

| Seconds of frames lost in 17 s, seed 1 | A | B |
| --- | --- | --- |
| Before | 2.8 | 7.9, and no recovery |
| S: a lagging node spaces its measurements | 2.5 | 8.2 |
| T: storage packets wait for a queue of 60 ms | 2.8 | 5.5 |
| S and T | 2.5 | 3.7 |
| S, and C: a lagging node reports no link as queued | 2.4 | 5.1 |
| T and C | | 2.8 |
| **S, T and C** | 2.4 | 2.4; about 90% on time 1 s after the fault |

The rows with S and C together also had a slower load budget, whose removal changed nothing. It would have delayed shed levels.

| T applies to; B, seeds 1 and 2 | Lost | Verdict |
| --- | --- | --- |
| Every channel | 2.4; 2.7 | Rejected: a longer route looks like a queue for 15 to 30 s, and would stop a trunk's recordings. |
| Every channel, from 150 ms | 2.9; 4.1 | |
| In-site channels | 3.5; 5.5 | |
| **Those, and all channels of a host with a queue** | 2.7; 2.7 | Chosen. The finished version lost 2.4, 3.4 and 3.2 s with three seeds, and 3.4 and 3.3 s with the cheaper reports, which lower the capacity that the benchmark derives. |

**Not solved.** Each burst of segments still costs B 10 to 25% of the frames for half a second, since it leaves before any feedback. And twelve nodes behind one queue, with 60% of the capacity for 3 s and then 140%, gain nothing: they lost 4.8 to 6.5 s of frames against 4.8 before.
No capacity is lowered there any more, but the links carry 1.5 times the usual media for about 9 s, for a reason that we did not find. Ending the hold-downs of a host with a queue did not help.
That case is near its capacity: with 3.5% more it [recovers within 5 s](wake-up-cost.md).

## The regression from 0.3.1 to 0.4.0

It was **not bisected**: a build took 5 to 12 minutes, and the proxy does not separate the releases by their frames, as the table shows. Both are in the loop above, in which small differences decide. The steady profiles differ as follows, in one run each.

| Samples of 26 relays in 3 s | 0.3.1 | 0.4.0 | Commits that fit, by reading |
| --- | --- | --- | --- |
| Edge workers | 1,384 | 1,387 | |
| Control thread | 3,058 | 3,488 | `cf41823a` and `ced8da6e` added the configuration's and the revocations' reviews of all nodes at each version. |
| Storage thread | 9 | 97 | `69ea9a04`, `ce2b41c9` and `4be7e752`: the catalog and the count of unreachable segments |
| Link state, kB/s per node | 46 | 74 | Not attributed |

## What stands in the way

360 relays on **26** cores, one run: 96% on time in second 10, 20 cores, and 96% again only 12 s after the pause. The final code was not run on 32 cores.

- **Idle wake-ups.** The proxy takes 7.2 to 8.6 cores before its first viewer, with under 15 advertisements per second, and no more under load. That is 16 cores for 360 relays, in a flat profile that the kernel leads.
- **The clients' failover.** An outage of all links isolates every edge, so 1,680 clients open about 9,000 further connections.
- **Lingers.** Each edge that a viewer tried stays a destination for up to 7 s. From 1 s after the pause the relays receive as many unwatched bytes as watched ones.
- **The harness.** Its link emulator then falls behind, by over 20 ms for 200,000 to 1.6 million packets, and in the slow runs links fail a second time.
