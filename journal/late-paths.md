# Leaving a bad path or site by the outcome

## Problem

A milder fault often did worse than a total one. Each detector had its own threshold for a single link (420 ms, 60% loss, 200 ms at a site's only node, none for capacity), and just
below it viewers stalled for as long as the fault lasted. We first built the sweep (`benchmarks/degradation_sweep.cpp`): 610 of its 2,424 cells stalled a picture for over 1 s.

## Options

| Option | Verdict |
| --- | --- |
| Lower thresholds | Not built. They move the band, and no threshold for a link fits both near and far streams. |
| Judge by the frames that arrive at an edge | Not built. Once its clients have left, the site looks healthy, and a far fault would move the clients of every site. |
| Clients compare edges | Not built. It would not help `/healthz` or other protocols, but it alone avoids the notice's wait in a host's queue. |
| **Convert every fault into time, and compare the node's paths with a near site's** | Chosen; [sites.md](../docs/internals/sites.md#late-paths) has the rule. It replaces the detectors of `ChannelTable`. |

A queued link is avoided by the mechanism for lossy links, which already bounds a herd.

## Results

Simulated phones without the catch-up, one seed. "After" includes other changes to shedding; the loss cells of links and transit sites are from just before the last change of the cost of a loss.

| Fault | Cells | Frames stall for over 1 s | The picture does | For over 2 s | Longest, s |
| --- | --- | --- | --- | --- | --- |
| Delay | 900 | 202, then 19 | 287, then 57 | 108, then 3 | 8.7, then 3.1 |
| Loss | 900 | 15, then 2 | 86, then 25 | 31, then 0 | 4.0, then 1.8 |
| Capacity | 624 | 154, then 24 | 237, then 130 | 153, then 8 | 10.7, then 5.4 |

[Leaving a collapsed link](bugs/bug-streams-stay-on-collapsed-link.md) and [blaming the right host](bugs/bug-host-capacity-moves-whole-site.md) later lowered the totals to 44 cells for frames,
146 for the picture (67 of them capacity) and 6 over 2 s; the longest is 2.3 s.

The earlier maxima are the ends of the runs. The longest stall of a picture on real relays in network namespaces, with library clients at a round trip of 100 ms:

| Fault | Before, one run, s | After, worse of two, s |
| --- | --- | --- |
| A short link gains 300 ms in 1 s | 1.24 | 0.10 |
| A long link gains 600 ms both ways in 4 s | 2.12 | 0.07 |
| A transit site's links gain 390 ms in 2 s | 1.52 | 0.08 |
| A site of one node: 240 ms incoming; a step of 200 ms both ways | 0.21; 0.37 | 0.22; 0.49 |
| A site of three: 300 ms incoming; 390 ms outgoing | 7.2; 7.8 | 0.17; 0.18 |
| A site loses 40% incoming; 70% both ways; 80% outgoing | 0.23; 0.96; 1.87 | 0.17; 0.37; 0.87 |
| A site's links fall to 1,000 kbit/s outgoing; 250 incoming | 6.5; 6.9 | 0.89; 1.56 |

In the simulated `herd` and `trunk-failover` at a tenth of their load, one seed each, no node became unhealthy that had not before. `herd` had 7,598 path changes against 7,347, and a
longest stall of 964 ms against 829.

## What failed

- **Hosts that share one network.** A queue that grows faster than time passes looks one-way, and the neighbors' advertisements are stuck in it. Up to 11 of 12 nodes found their own site
  at fault. With a queue inside the site, only a neighbor's advertisement is now evidence. Sites of one node have no such check, and all move their clients in `KnownIssueSitesOfOneNodeKeepTheirClients`.
- **The mean loss of a link** made one lossy node of six move its clients. It now counts only if it is near the node's own.
- **A frozen base delay and a step in the cost of a loss** [made healthy sites unavailable](bugs/bug-route-change-disables-site.md).
- **A second successor** for the loss of an owner together with its first. Owners behind a queue then caused 1.91 to 2.0 times the normal packets, where the limit is 1.9. It was dropped:
  with three of seven nodes dead, 400 simulated viewers missed two frames.

## What remains

A host's queue delays its own measurement and then the notice to move, so a stall lasts about twice the queue plus the move: over 1 s from about 300 ms. Only the client could be sooner.
Lost capacity is found on one link after the other. A site's advertisements also pass its own fault: a transit site's outgoing queue delays the news of it, and a site of several nodes
that loses its incoming capacity waits for its neighbors' advertisements. The receiving ends could advertise both, so none of this is a physical limit.
