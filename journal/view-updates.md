# Bounding the control plane's work under overload

Target: `benchmarks/pause_recovery.py --nodes 360` has 99% of its frames on time before the pause, and again within 2 s.

## Problem

360 relays on 32 cores delivered nothing, even before the pause. We expected a loop of replays and detours, which had grown 2.9 and 2.7 times
since 0.2.0. The counters of 12 sampled relays said otherwise: no media flowed at all, and link state was 250 to 500 of each relay's 300 to 800 kB/s.
The run had 22,393 advertisements and 5.3 GB of them. The profile was led by `NetworkGraph::apply_advertisements`, `find_node_status`,
`WatchTree` and `NetworkSnapshot`.

The loop: a structural advertisement makes every module of every node review the whole network, about 3 ms at this size. Changes of a node's status
had no budget, and the number of status fields had grown. A relay that is short of CPU changes its status (slow, not accepting clients) and its base
delays, which costs all N nodes O(N) each, which keeps them short of CPU. The boot alone started it.

## Changes

| Change | Evidence |
| --- | --- |
| A: a token bucket for view updates, as OSPF has for its path computation, and one for a site's advertisements of statuses. Not measured apart. | On a Zen 5 machine with little other load, one run: 100% on time before the pause instead of 0%, with 20.7 cores for the relays instead of 24.7. Recovery took 7 s. |
| Rejected: links that return share an advertisement, and a burst of 10 updates instead of 20 | Three runs each on a machine that A saturated: no better. |
| B: remote statuses and base delays raise the view's version at an eighth of that rate | With A, such changes still caused 5 to 13 reviews per second without any fault. One run each on the Zen 5 machine, all 100% on time before the pause: recovery in 6 s with B, 11 s without, and 4 s with 0.2.0. The first two runs also had the next row. |
| Rejected: a batch interval of 16 ms for a thread that waits for a CPU 30% of the time | It halved the goodput of a starved transit node (`overload.py transit 1350`, two seeds): 15,800 and 16,000 frames per second instead of 34,400 and 29,900, and 62% of the kept frames were decodable instead of 99.2 to 100%. The 360 relays were not run with B alone. |

On another machine, which needed 78 ms of CPU time per relay and second instead of 56, A alone saturated all 32 cores and had 1 to 98% on time before the pause, in three runs.
Neither B nor 0.2.0 was run there.

**The 2 s are missed.** The relays use 22 cores and the link emulator 5 without any fault, so 5 are left for the recovery. The clients add to it: the run with B had 45,000
viewer-frames in `failover` gaps and 0.2.0 had 4,700, since nodes that seem isolated now make their clients move.

The simulator, which has no CPU limit, has every frame on time 0.5 s after the same outage of 360 nodes. The first half second then costs each node
110 ms of CPU time, seven times its usual rate: every site has become unreachable and returns, so watches, trees and routes are all built again.

Runs of this size on a machine that others use at the same time say nothing: with 16 free cores the same binary delivered no frame.
