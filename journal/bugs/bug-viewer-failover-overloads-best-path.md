# Viewers that fail over together overload the best path

Found by independent testing of the overlay. The viewers of 72 streams, which four nodes of one site ingest, resumed at another site.
The best link was offered three times its capacity beside an idle path, and viewers stalled for over 2 s.

**Cause.** Each ingest node counted only the load that it had just placed itself, so each filled the link's whole spare capacity.

**Fix.** The load of a new destination counts once for each live node of the site, until advertisements show it. An earlier trial of this
was discarded because the reproduction's packet router was short of CPU time. It still is at 2 Mbit/s per stream on busy cores, where two of three runs stalled.

| With 0.5 Mbit/s per stream | Before | After |
| --- | --- | --- |
| Three real runs: peak utilization | 2.2 to 2.7 | 1.0 to 1.2 |
| Frames lost | 649 to 1,039 | 0 to 5 |
| Longest stall | 0.9 to 1.7 s | 0.3 to 0.4 s |
| 16 simulated runs: those with a stall over 1 s | 6 | 0 |

**Cost.** A burst of joins at one node alone takes longer paths sooner, for up to 10 s. Ingest nodes of different sites still do not count each other.

**A second cause.** At 2 Mbit/s per stream, three later runs peaked at 1.1 to 1.6 times the capacity, and one stalled for 1.5 s. The nodes filled the link with the streams' mean rates,
but a new destination also gets the history and a requested keyframe. It now counts twice. In four runs each on three cores, the peak fell from 1.23-1.35 to 0.90-0.98, the lost frames
from up to 125 to none, and the longest stall from 0.64 to 0.36 s. With all relays and the packet router on one core, two of four runs still stalled for over 1 s.

**Tests.** `PlacementTest.SplitsStreamsThatGainADestinationAtAllNodesOfASite`, and the script `viewer_failover_overloads_best_path`.
