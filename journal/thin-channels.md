# Timers for many thin channels

## Problem

The [1,000-node runs](thousand-nodes.md) needed five timers set by hand. A node there spreads about
9,000 small packets per second over 31 channels. With a batch interval of 0.5 ms and feedback every
5 ms, few packets shared a datagram, a wake-up or an acknowledgement. Longer fixed timers would add
latency and slow the failover on busy links, which have no such problem.

## Changes

| Signal | Reaction | Why this signal |
| --- | --- | --- |
| Over 1,200 transmissions per second of under two datagrams | The batch interval grows to at most 8 ms | Utilization stays under 20% here. `steady` makes 210 to 310 such transmissions, so its latency is unchanged. |
| A channel has under 6 Mbit/s, little loss and 100 ms of slack | Feedback every 25 ms | The sender decides, because only it knows the slack and must lengthen its timeouts. An older relay never asks. |
| Acknowledgements are late although nothing was lost | The timeouts grow to at most 150 and 350 ms | Counting lateness after a loss would slow local repair on the links that need it. |
| No data for 10 s on a channel opened on demand | Both ends agree to close it | Every node failure opened channels for good. Messages now avoid them; at first they kept some open. |

The generated scale workload without faults, 48 nodes in 12 sites on one busy machine, one run per row:

| | Datagrams per second and node | Reports, KB/s per node | Relay CPU per frame, us | Latency p50, p99, ms |
| --- | --- | --- | --- | --- |
| Before | 5,570 | 110 | 55.2 | 79, 187 |
| Before, with fixed 25 ms feedback alone | 4,920 | 70 | 54.4 | 80, 190 |
| Before, with fixed 8 ms batches alone | 3,710 | 76 | 34.8 | 91, 208 |
| All changes, default settings | 3,470 | 56 | 35.3 | 92, 209 |

We expected feedback to matter most. The batch interval gives all of the CPU gain, for 13 ms of median
latency; delayed feedback saves only datagrams. The longer timeouts showed in a test, not here: a neighbor
that pauses for 90 ms three times a second is no longer suspected after the first 3 s.

Twelve single-node sites settle at about 3 ms and cost 61 to 71 us per frame. Cost therefore falls from
12 to 48 nodes, but only because the small deployment spends processor time on latency. A node of the
larger one still forwards 1.3 times the packets, for the hops inside its site.

Not built: reports inside data datagrams, which changes the wire format, and a send delay per channel,
which saves datagrams but not the receiver's wake-ups.

## A probe storm

360 relays on 32 cores collapsed while booting, and stayed so for eight minutes: each sent 800,000
datagrams, mostly reports, and saw 1,200 channel failures. An acknowledgement that is 20 ms late starts
probes every 3 ms, 17 times the idle rate, and those made all the others late.

Probing now stops at 32 unanswered datagrams, and slows by up to six times while several sites are overdue
at once, which no single failure of a neighbor causes. The first version still waited for 32 probes, so a
partitioned site took 864 ms instead of 452 to notice in the simulator, and the audit recorded a stall of
1.05 s. The count now shrinks with the rate.

| 132 relays boot on four cores; two runs of 22 s | Before | After |
| --- | --- | --- |
| All healthy after | never | 18.3, 18.6 s |
| Link failures logged | 1,479, 2,119, and continuing | 24, 103, all within 3 s |

The first "after" run still had a count that could rise again during one episode.
