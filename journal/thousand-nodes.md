# A thousand nodes on 250 machines

Target: 90 sites, 1,000 relays, 250,000 streams at 16 kbit/s and 5 fps, 500 recorded streams and
1,000,000 subscriptions through four faults, with every promise held and 99.9% on time. **Partly met**: the
last two of eight runs were 99.97% on time with default timers, but broke the stall and deadline bounds.
We then [traced their violations](#the-violations-of-runs-7-and-8) and fixed several causes; the fixes are unconfirmed on 1,000 real nodes.

The machines were shared VMs behind a user-space tunnel. At 130 Mbit/s and 25,000 packets per second the
tunnel took 1.3 of a machine's four cores, the four relays 1.5, and the emulator and load generator 0.5.
Every row below is one run: a large run cost 60 core-hours, and most changed several things at once, so
few gains are isolated.

## Rehearsals: 200 nodes on 50 four-core machines

| Run | Change | On time | What happened |
| --- | --- | --- | --- |
| 1 | 3 ms batches, 10 Gbit/s links, Zipf 1.0 | collapsed | From 30 s on. A node was offered 177 MB and sent 1,300 MB: 475 of parity, 453 of storage retransmissions. |
| 2 | 8 ms batches, 20 ms feedback, 100 ms suspicion; links and sites sized for their load | 0.9940 | Clean until `nyc` died; then `mad`'s four nodes, all on one machine, received 970 Mbit/s. |
| 3 | 5 ms batches, 70 ms suspicion; `lon` fails instead | 0.9039 | Collapsed after the trunk failure and never recovered; one node sent 450 MB of parity. |
| 4 | Nodes dealt round-robin, Zipf 1.2, regional viewers for recorded streams, ARQ only | 0.99994 | Busiest machine 273 Mbit/s, against 780. 35 stalls, the longest 1.7 s. |

The collapse is a feedback loop. A saturated host delays and drops packets, which looks like a lossy link
with little slack, and the answer to that is more packets. The bounds on parity and replays in
[overload-feedback.md](overload-feedback.md) came from run 1.

We made the scenario easier three times, and the result has to be read with that in mind:

- **The hub.** `nyc` is the only way to North America's east in the reduced topologies, so its death
  was a partition, with 4.3 million excused frames. `lon` carries the main transatlantic trunk and has
  alternates.
- **The audience.** With Zipf 1.0 and worldwide viewers of the recorded streams, we estimated 39 Gbit/s on
  the links at 1,000 nodes, and over 600 Mbit/s at a hub's machine, whose network carries about 450. With
  Zipf 1.2 and regional viewers the estimate is 19 Gbit/s; 25 was measured.
- **The end.** All streams stopped in one millisecond, and run 4 lost 1,479 frames in its last second. They
  now stop over 12 s. The replay was moved at the same time, so the cause is not established.

At 5 fps, two frame intervals come on top of a takeover. With a lease margin of 500 ms the longest wait
after a hub's death was 1,313 ms on 12 nodes; with 300 ms and the nearer hub it was 728 ms.

## 1,000 nodes on 250 six-core machines

| Run | Change | On time | Before the faults | Stalls over 1 s | Relay cores per node |
| --- | --- | --- | --- | --- | --- |
| 1 | As rehearsal 4 | 0.558 | 0.700 | 4,344,085 | 0.40 |
| 2 | Only owners open channels; 10 ms batches, 30 ms feedback, 120 ms suspicion | 0.9941 | 0.9995 | 37,072 | 0.19 |
| 3 | Whole link capacity per machine; hybrid recovery, 8 ms batches, 100 ms suspicion | 0.9495 | 0.982 | 541,287 | 0.23 |
| 4 | Run 2's settings, with run 3's emulator | 0.9856 | 0.9938 | 171,343 | 0.20 |

**Run 1: channels.** We expected bandwidth to be the limit. It was packets: a hub's machine sent 60,000 per
second and only 130 Mbit/s. Every node of `fra` had 282 channels, one to each node of each linked site,
and 181 of one node's had carried under 100 KB. A suspicion sends packets to a sibling of the owner. That
sibling opened channels to the next owners, each channel added reports, and the reports caused more
suspicions. Channels never close, so the state was permanent. Now a node that does not own a stream uses
the channels that it has. Run 2 had 31 channels per node instead of 103, and 1.9 suspicions instead of
701, though it also had longer timeouts. The 200-node rehearsal could not show this: its largest site
had 11 nodes.

In that run 73 acknowledged segments were not replayed within the 60 s allowed. Those disks are gone, so we
repeated the collapse with 12 relays on two cores (2% on time) and two replays. The one during the collapse
missed 5 segments: the client gave up after 10 s of edge timeouts. The one after it returned every acknowledged
segment, those 5 included, with `lon` still dead.

**Run 2: our own emulator.** Each machine had been given its nodes' share of a link's capacity. For one
node of a 42-node site that is 10 Mbit/s. Losses rose 30-fold in the second in which the celebrity's
viewers arrived, and one node of `fra` logged 48 capacity reductions. A share that follows demand needs
the emulators to talk to each other, so each machine now gets the whole capacity.

**Runs 3 and 4: slow machines.** We expected run 4 to pass, and the correction did remove those
reductions. But the hosts had become busier: one VM lost 50 to 57% of its time to steal, against 27% at
worst in run 2. The eight nodes of two machines drew 64% of all suspicions. Two weaknesses showed:

- One slow node's bottleneck counted for its whole link, so links reported up to 4.8 times their
  capacity and shed streams: 534,000 `overload` gaps. A majority rule replaced that afterwards, and has
  not been run at this size.
- A slow node stays live and keeps its streams. Its site should take them away, and from run 5 on does.

Run 3 suggests that parity still hurts on saturated hosts (33 Mbit/s per node on the links, against 24),
but its timers differed too.

## Cost by size

| Nodes | 12 | 96 | 200 | 1,000 |
| --- | --- | --- | --- | --- |
| Relay CPU per delivered frame before the faults, us | 24.5 | 35.9 | 37.1 | 38.1, 41.0 |
| Link traffic per node, Mbit/s | 16.5 | 16.4 | 19.3 | 24.9, 24.0 |

The step comes with the first multi-node sites, which add a hop at each end and a full mesh of channels.
Paths also get longer with more sites. Much of the cost does not depend on load at all: a node with 60
publishers and no viewers already used 0.12 cores, and `finish_task_switch` led the profile with 17 to 19%.

The first five seconds of each run were meant to give the idle cost. They gave 4 to 9% of a core, against
2.4% with default settings at 48 nodes; the figure rose as the fixed `edge.write_delay_ms` fell, so we
blame the worker's ticks. A separate idle run of 1,000 nodes with defaults missed its start time, and
there was no budget to repeat it.

## Runs 5 to 8: default timers

Before these, we traced [a stall after a hub's death](expedited-watches.md), channel timers began to follow
traffic and jitter, and sites began to bypass slow nodes. A machine now sent 8,000 to 12,000 packets per second
through its tunnel. The only override was `edge.workers=1`, and the scenario was unchanged.

| Run | Nodes, machines | Change | On time | Stalls over 1 s | Busiest machine at 72-77 s, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Rehearsal | 200, 50 | | 0.99997 | 0 | 329 |
| 5 | 1,000, 250 | | 0.9788 | 458,883 | 507 |
| Rehearsal | 200, 30 | Parity falls on a path with a queue; hubs on different machines | 0.9964 | 11,547 | 393 |
| Rehearsal | 200, 30 | A host's network queue makes a node slow; CUBIC | 0.9976 | 8,855 | 415 |
| Rehearsal | 200, 30 | Nodes placed by measured traffic | 0.99999 | 0 | 336 |
| 6 | 1,000, 245 | All of those; fewer probes | 0.9985 | 18,925 | 292 |
| 7 | 1,000, 245 | Unconfirmed capacity limits expire; no parity under stress | 0.99973 | 4,967 | 277 |
| 8 | 1,000, 235 | The same code and VMs, without the worst ones of run 7 | 0.99968 | 2,470 | 282 |

**Run 5: parity again.** After `lon` died, some machines went from 240 to 550 Mbit/s and stayed there. One node
sent 251 MB of parity for 289 MB of media. The limit on parity under stress needed a suspicion, and the new
adaptive timeouts avoided suspicions. Round-robin placement in file order had also put nodes of `sin`, `bkk`,
`fra` and `mad` on the same machines. The rehearsal had passed because it had neither.

**The rehearsals on 30 machines** (eight cores each) were meant to be as tight as those machines. They showed
that a tunnel queues for seconds near 370 Mbit/s of this traffic, although it carried 600 Mbit/s of evenly
paced datagrams. The machines of `man` overflowed: `lon`'s clients stay on their machines when they fail over,
so their media starts to cross the tunnels. No relay can route around its own clients' network. `--hosts` can now
name single nodes, and we packed the nodes by their bytes in an earlier run, with allowances for `man`, the
celebrity's owners, the switch targets and the replay. That uses knowledge of the scenario, and stands for
machines whose network is not the limit. The default placement has not been run at 1,000 nodes since run 5.

We changed the machines from BBR to CUBIC on the guess that BBR's periodic RTT probe caused the first rehearsal's 213
`slow_viewer` gaps. The last rehearsal had 2, but nothing isolates the cause.

**Run 6: a limit that outlived its cause.** No machine was overloaded, yet frames were lost in three episodes
of 6 to 9 s. The 11 channels with the most expired packets each had exactly one capacity reduction, and all had
an end on one of four machines. A short stall of a host's network looks like a bottleneck; a thin channel then
measures a few Mbit/s, holds that for 2 s and recovers by 5% per second. The simulator reproduced it: after a
stall of 1.5 s had ended, 123 more frames were lost. A limit below 5% of the link, or inside a site, now ends after 250 ms
unless the site advertises a bottleneck, and none is lost. A faster recovery for all limits was not tried: it would
also apply to links that really are full.

**Runs 7 and 8: stalls of the machines.** Every machine now also sent UDP echoes to two others, independently of
the relays.

| | Run 7 | Run 8 |
| --- | --- | --- |
| Machines with over 20% steal; highest steal | 3; 59% | 3; 47% |
| Seconds, of 70, in which some machine's echoes took over 150 ms; longest echo | 14; 443 ms | 10; 281 ms |
| Stalls that began in or next to such a second | 4,961 of 4,967 | 2,422 of 2,470 |
| Longest stall | 2,488 ms | 1,724 ms |
| Frames older than 500 ms; the oldest | 2; 501 ms | 15; 551 ms |

In run 8, 2,357 stalls belong to one machine's 2 s at 73 s, most of them its own viewers'. That machine had no
steal. The coincidence is weaker evidence for the rest, since those windows cover up to half of a run.

Selecting machines helped little. A busy loop showed no steal on machines that later lost 50%. Seven seconds of
short sleeps and UDP traffic found some of them, but each run had new ones.

| Nodes | 12 | 48 | 96 | 1,000 |
| --- | --- | --- | --- | --- |
| Relay CPU seconds per delivered Gbit | 4.5 | 4.3 | 3.9 | 3.8, 3.9 |

The cost no longer grows with size, but half of that is the smallest size getting worse: it took 3.7 s with the
hand-set batch interval and write delay.

## The violations of runs 7 and 8

Coincidence in time had said little. So for each stall we computed the stream's owner at every site of the shortest path, and
looked for the machine that the stalls of one second had in common.

| Run, second | Stalls | Common machine | Its echoes; steal |
| --- | --- | --- | --- |
| 7, 52-53 | 952 | That of the publisher or the viewer | 541 ms; 71% |
| 7, 55-56 | 2,428 | 2,358 shared one, mostly as transit (`lon/7`, `pty/3`) | Under 100 ms; 2% |
| 7, 77-83 | 1,516 | Mostly publishers that left the first row's machine, and needed up to 1.1 s to be accepted | 364 ms; 62% |
| 8, 60: the trunk fails | 30 | 29 crossed `fra/10` | 236 ms; 47% |
| 8, 65: the hub dies | 31 | None | |
| 8, 73-74 | 2,357 | 2,183 had their publisher or viewer on one | 644 ms; 2% |

We had blamed the trunk failure for a stalled machine. The second row is unexplained: four relays of one machine lost packets
together, and the probe recorded only late echoes, not lost ones.

| Cause | Runs 7; 8 | Remedy |
| --- | --- | --- |
| A transit node kept its streams while its host's network queued | Most stalls of viewers on other machines | [The channel is bypassed](stalled-hosts.md). |
| The frame after a loss waited for frames that had already expired | 254; 569 stalls would have been under 1 s | [A shorter wait](unreported-gaps.md#the-wait-behind-a-hole) |
| The hub's detours queued at pacers (reproduced only in the simulator) | 0; up to 29 stalls | [Larger shares](site-capacity-shares.md), and [watches on two paths](expedited-watches.md#the-watch-itself-crossed-the-failed-site) |
| A publisher of the hub missed four frame times, and its first frame was slow | 3; 2 stalls | None. A shorter lease would lapse in more host stalls. |
| Late frames | 2; 15 | [An upper bound of the clock offset](clock-offset.md) |
| A session's last frames were not reported | 25; 12 | [Expiry notices and estimated gaps](unreported-gaps.md) |
| The viewer left during an outage, before any packet had revealed the gap | 21; 0 | Expiry notices, if they get through |
| A stream was under 99% on time; 27 and 5 of them were published on the worst machine | 61; 7 | None for those |

We checked the remedies in the simulator, with 90 sites and streams at 5 fps.

| Simulated fault | Nodes | Before | After |
| --- | --- | --- | --- |
| 12 stalls of 0.3 to 2 s (queues, loss, freezes), each of four hub nodes, registrars among them: stalls over 1 s of other nodes' clients; the longest | 128 | 14; 1,368 ms | 0; 750 ms |
| Six such stalls | 1,000 | | 0; 776 ms |
| The hub dies: longest stall of its viewers, two seeds | 160 | 894, 849 ms | 739, 708 ms |
| Of its publishers' viewers | 160 | 1,024, 933 ms | 896, 930 ms |
| The same two figures, with less jitter and load; one seed | 1,000 | | 716; 857 ms |

A client whose own machine stalls for a second still breaks the bound, and each large run had such a machine.

**Two attempts to confirm this on real machines gave no result**, and used up the machine time. In the first, the request for 247
machines failed after three minutes. The second ran on 238 four-core machines, and a timer that limited that time destroyed
them 113 s after the start of the 90 s workload, before any history had been collected. Earlier runs had ended at 104 to 113 s,
so we cannot tell whether it was healthy. We had set the timer in advance, from a rehearsal on four machines, and the set-up took 77 s
instead of about 40. Setting it from the remaining machine time would have given 40 s more, and sending the
progress logs during the run would have saved a partial result.

## A link-state storm

360 relays in 90 sites, started on one busy 32-core machine, collapsed in three runs of three. One run had 37,681
advertisements and 5.8 GB of link state, and accepted no publisher.

We had inferred that starved relays take channels down, and that each such change is urgent. That was the smaller half. We
logged the reason for each advertisement of 180 relays on six cores:

| Reason | Advertisements |
| --- | --- |
| A base delay moved by 2 ms and 10%, which was urgent | 4,673 |
| A significant change, such as 10 ms of delay | 2,977 |
| A link went up or down | 467 |
| All others | 220 |

The relays hardly lagged. The queue was in the starved link emulator, up to 1.1 s long, and all links shared it, as they would
share a saturated host network. It changed every delay, and each advertisement then crossed every link. On fewer cores the
queue also took channels down, in waves.

| Option | Result |
| --- | --- |
| Back off while the node lags | Rejected: the lag was under 10% at 6,961 of 7,008 originations. |
| A fixed budget or exponential back-off per site, as in OSPF | Not run. It also delays a site's repeated real failures in a healthy network. |
| A: base delay is not urgent | 90 relays on two cores: 25% fewer advertisements, and the same collapse. |
| A, and base delay never rises | No further gain. |
| B: A, and limits on costs and link states for 5 s after many links changed their delay | 90 relays on three cores: 1,832, 1,053 and 1,104 advertisements instead of 11,271, 3,745 and 6,664; 0.999, 1 and 0.993 on time instead of 0.456, 1 and 0.937. Two cores are too few with any option. |
| B, and floods wait 50 ms for a batch | Up to 30% fewer messages and no better delivery. Rejected: every hop would delay a failure. |
| C: B, held for 30 s, and no digest after a short outage | Chosen. B's state lapsed between waves. Omitting the digests alone saved 37 and 48% of the bytes. |
| C, and idle channels are probed as if dormant | Half the datagrams; in one run it recovered as fast as C. Rejected: an idle channel would notice every failure up to 350 ms later. |

The signal is the share of links whose delay changed. Every node has it in its database, no series of failures raises it, and one stalled
site of a full mesh changes few links, though it makes every site advertise. Our first version compared that count with the configured
links, and limited only delays; the withheld state, which follows each recovery, bypassed its limit.

B started 360 relays with 925 advertisements instead of 5,371, and we took it for the fix. Then we paused the emulator for 1 s while
3,000 viewers watched. Other work shared the 32 cores, and its load varied between the runs.

| Code | Advertisements | Link state, GB | Delivery after the pause began |
| --- | --- | --- | --- |
| Before | 52,739; 61,969 | 8.1; 10.1 | Had collapsed when the viewers joined, and stayed under 36% |
| Before | 11,833 | 1.9 | Complete after 2 s |
| B | 5,637 | 1.4 | Failed again about every 10 s |
| C | 2,094; 3,656 (a run of 80 s instead of 36) | 0.25; 0.59 | Complete after 5 s; after 4 s |
| C | 2,539 | 0.36 | Failed again about every 5 s; 51% on time |

So C bounds the flooding, at a price: links and delays that wait for their budget make its recovery slower than a lucky run
without limits. In its bad run channels failed 48,000 times although link state was small. We suspect the probes of overdue channels.

Reactions to failures are unchanged outside congestion. In the simulator, six fault scenarios with three seeds each, and seven
faults in 10 s on 90 sites, gave the same on-time ratios and longest stalls before and after. `gray-failures`, which has a delay
step, stalled for 299, 291 and 343 ms instead of 280, 286 and 344. With the delay of all links also changing every 3 s, the 90 sites
stayed 0.99998 on time. A congested site that has used its burst advertises a real failure up to 2.7 s late; local repair covers that time.
