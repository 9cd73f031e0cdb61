# A link's capacity among a site's nodes

## Problem

When `lon` died in the [1,000-node runs](thousand-nodes.md), some of its viewers waited 1.0 to 1.2 s at `man`,
although no alternate link was much over half full. The simulator gave 0.65 s, because its few streams left the links empty.
With a twelfth of the capacity, about the real utilization, it gave 0.9 s.

Each node paced to its demand plus 1/N of the spare capacity, and each channel to a part of that. A node of `fra`
thus had about 17 Mbit/s of an 810 Mbit/s link for its detours and replays, until its demand had been measured.

## Options

Simulated: 90 sites, 160 nodes, 3,000 streams at 5 fps, a twelfth of the capacity, random host delays of a few
milliseconds. `lon`'s nodes die within 90 ms, and 500 viewers fail over. Each cell has seeds 1 and 2.

| Option | Stalls over 700 ms | Longest, ms |
| --- | --- | --- |
| Before | 44, 10 | 973, 909 |
| The same with the full capacity, as a lower bound | 2, 1 | 724, 727 |
| Demand covers the backlog in 25 ms instead of 100 | 12, 20 | 805, 825 |
| 1/√N of all headroom | 4, 1 | 731, 748 |
| **1/√N of what is spare below 80% load** | 2, 3 | 755, 745 |

The fourth row would also overcommit the 5% that a full link keeps for idle senders, by a quarter of the link with 40
nodes. In the chosen one the shares add up to the capacity from 80% load on.

We expected a mass reroute to pay for it with queue drops, since there all nodes burst together. The first 36 s of
`herd.toml`, simulated with eight nodes per site and a tenth of the load, had no drop before or after, and missed
758 and 341 viewer-frames instead of 2,679 and 2,542. Sites of one node with neighbors of one node are unaffected.
