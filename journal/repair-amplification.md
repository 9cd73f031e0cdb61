# Repair that spread the overload of a host

## Problem

The first [run of 1,000 relays](where-the-time-goes.md#all-runs) collapsed at second 35, with 550,000 viewers and before any scheduled fault, and never recovered.
The same density had kept every promise at 200 relays. About a tenth of the machines lost 20 to 50% of their time to steal, so their networks queued.

| Per second, all relays | Second 32 | 36 | 40 |
| --- | --- | --- | --- |
| Frames delivered, millions | 4.6 | 2.4 | 0.006 |
| Packets forwarded, millions | 5.9 | 30 | 57 |
| Of those, replayed; relayed inside a site | 0.09; 0.05 | 8.6; 8.4 | 24; 19 |
| GB sent inside sites | 0.6 | 8.7 | 13 |
| Open channels, against 33,300 at the start | 53,500 | 76,300 | 95,700 |

The budget for copies was meant to prevent this. Reading the code against those counters showed what it missed:

- While the channel to a stream's owner did not work, a node sent each packet to every node of the site, up to 49. Those copies were not charged, and counted as
  originals, which raised the budget. A queue was enough to start this.
- The replay of a relayed packet also sent it to the relay itself, through another relay. A million messages per second reached a node that was not their destination.
- Each copy could be replayed again at the next suspicion, and control messages, about half of all packets, had no budget.

## Reproduction

We gave each of 60 simulated nodes, in sites of 8 to 24, one queue of 250 ms for the datagrams that it sends and receives. Its rate was 1.5 times the node's normal one, and
for 4 s it was 0.6 times that for 15% of the nodes. Clients had no affinity. This collapsed within a second, and 7 s after the fault only a third of the frames arrived.
With local repair switched off the same fault cost a quarter of the frames, and nothing remained 2 s later. So repair was what spread it.

## Options

One seed each. "On time" is the percentage of the normal frames in the fault's first second; in the second that begins 1 s after its end.

| Variant | On time | Verdict |
| --- | --- | --- |
| Before | 53; 25 | |
| A: no replay of a replay inside a site or to the relay; budgets for control, relayed copies and the broadcast | 56; 25 | Not enough. The reports and probes of the overloaded channels alone sustained the collapse. |
| A, and no fast reports for loss under overload | 56; 41 | Kept |
| And probes back off for the nodes of the own site too | 57; 37 | Kept |
| And a channel that is not up retransmits nothing | 60; 35 | Kept |
| And no thin channels for the streams of slow nodes | 60; 44 | Kept |
| B: and delayed feedback under overload | 60; 83 | Kept. The fault still spread to a whole site in 0.4 s. |
| B, with relays spread over the site instead of the advertiser | 59; 78 | No gain |
| B, without relays around a queue | 62; 75 | Rejected: it failed the tests of one delayed path. Only slow nodes get none now. |
| B, without the broadcast | 77; 67 | The largest gain during the fault, but an owner's death then costs the viewers at other nodes their frames. |
| **B, and the owner's successor serves a replica of its receivers** | 81; 71 | Chosen. With no relays to slow nodes and the changes below: 79; 84. |

Our first guess was that charging the broadcast would do. But the budget allows a burst of a second of traffic, and when all nodes of a site spend it at once, their queues hold it for longer than the deadline.
The replica makes the cost one copy, whatever the site's size. The alternative of keeping packets at the successor until the receivers have moved would deliver them up to 300 ms later.

Each change by itself, as the on-time percentage 1 s after the fault when B lacks only that one:

| Left out of B, which has 83 | On time |
| --- | --- |
| Delayed feedback under overload | 44 |
| No fast reports under overload | 46 |
| Probe back-off | 64 |
| The charge for the broadcast | 61 |
| The budget for control copies | 69 |
| The charge for relayed copies, which we dropped later | 70 |
| No replay of a replay | 71 |
| No retransmission while not up | 72 |
| No thin channels | 81 |

Single runs of a collapse are noisy, so only the first two stand out. Two changes have a test of their own. A pause of 400 ms in a site's networks caused retransmissions of 7.2 times the normal
traffic, and now 0.84 times. Three owners behind queues raised the forwarded packets 2.3 times, and now 1.7 times.

**Channels.** A slow node's streams go to all other nodes of its site, and each of those opened a channel to each linked site. In a site of 50 that is about a thousand channels, each with a few streams and its own reports.
Never opening one would put the whole load on the slow node's two neighbors in the hash range, so a channel still opens if the link has 1 Mbit/s for each pair of nodes.

**Bursts.** A link advertised the longest bursts of any of its channels, so one host's overflow started the code across paths for the whole link. After the fault, parity was 14 MB/s with that rule and 3 MB/s with a majority.

**A bug of the first replica.** The owner refreshed it when a packet arrived. That missed a change of the successor for up to 2 s, and an owner that gets all its packets through a relay would never have refreshed it.
A simulator test of a missed reload found the first. Timers and changes of the view drive it now.

**A second bug.** With random failed paths, 5 of 400 simulator seeds stalled a viewer for over 2 s. A packet relayed around a down channel served the owner alone, so the site depended on
reaching the successor. The advertiser now passes it to the owner for the whole site, and those seeds pass, as does a sweep of 262 seeds. This fix came after the runs of 1,000 relays.

## Result

| Simulated capacity; nodes that fall short, and to what | Before: on time 1 s after the fault, % | Now |
| --- | --- | --- |
| 2; 10% to 0.8 | 59 | 100 |
| 2; 30% to 0.5 | 26 | 100 |
| 1.5; 15% to 0.6 | 25 | 84, and 99 from 8 s after the fault; two other seeds had recovered after 1 and 2 s |

The last column also has the bounds on advertisements and directory retries that were added meanwhile.
On 1,000 real relays, the next run had 33,300 to 35,400 channels and at most 120,000 replays per second over any 5 s, through all four faults.

## What remains

- With a third of the capacity to spare, recovery can take 8 s. Nodes leave and rejoin their site, each move duplicates streams for 2 s, and relays still pass through the advertiser.
- If an owner and [all three successors](bugs/bug-owner-and-successor-lose-frames.md) fail together, viewers at other nodes lose the frames until the site has noticed. The broadcast covered that. The same holds for an owner of release 0.3.1, which replicates nothing.
- A stalled host still gets all its traffic until its site declares it slow. Nothing slows the senders.
