# A thousand nodes on 250 machines

Target: 90 sites, 1,000 relays, 250,000 streams at 16 kbit/s and 5 fps, 500 recorded streams and
1,000,000 subscriptions through four faults, with every promise held and 99.9% on time. **Missed**: the
best of four runs was 99.4% on time and broke the stall, deadline and reconnect bounds.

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

In that run 73 acknowledged segments were not replayed within the 60 s allowed. We did not check whether
they could be read afterwards.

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
- A slow node stays live and keeps its streams. Its site should take them away. This is open.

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
