# Control messages in a large network

## Problem

The busiest node's messages grew with the network, and we had only inferred why. On 1,000 real relays, a network that had saturated then stayed so for 55 s.

## Messages by type

We wrapped `MessageTransport::send_message` in `overlay_simulation` and classified each message by its protobuf field. The scenario is that of
`generate_scale_scenario.py` with a tenth of its clients, ramps of 2 s and no faults. One run each; the means cover seconds 6 to 10, and 6 to 8 at 3,000 nodes,
where a simulated second takes four minutes and the process 25 GB.

| Nodes; sites | 100; 20 | 300; 40 | 1,000; 90 | 3,000; 90 |
| --- | --- | --- | --- | --- |
| Heartbeats and renewals per second: mean node, sent | 94 | 96 | 97 | 97 |
| Heartbeats at the busiest registrar | 255 | 816 | 2,586 | 8,006 |
| Site reports: mean node | 9 | 15 | 27 | 64 |
| At the busiest advertiser | 67 | 214 | 736 | 1,868 |
| Link state: mean node | 14 | 11 | 12 | 15 |
| Sent by the busiest node | 137 | 213 | 539 | 1,294 |
| Directory batches and acknowledgements: mean node | 48 | 53 | 58 | 52 |
| Simulator CPU time per node, % of a core | 2.9 | 3.4 | 5.1 | 7.6 |

So the inference was right: a registrar gets ten heartbeats per second from each edge that publishes in its region. The other two rows that grow follow the size of a site, which is limited to 128.
No function of the relay exceeded 2% of the profile at 3,000 nodes, except `get_channel_capacity_bps` with 6%, which visits every report of the site.

## The first boot

We expected the requests for retention policies to dominate. They were the most messages, but the catalog had most of the bytes. A new shard member pulls from every node, and each first page named
the boots of all members that had called in the last 2 s, of any shard. Those pages exceeded 4 KB, and so took the storage class.

| First 5 s of 1,000 nodes, one run each | Before | After |
| --- | --- | --- |
| Storage replies, MB | 630 | 20 |
| Requests for retention policies | 1,069,000 | 257,000; they continue at 50 per node and second |
| All messages; their MB | 3.8 million; 1,471 | 1.9 million; 565 |
| Packets that link queues dropped | 39,000 | 0 |
| Busiest link in the fifth second, Mbit/s | 345 | 9 |

The changes were measured together: a page names only the boots of the shards that it shares with its caller, a finished pull no longer visits every node, and policies are paced. Asking only the other holders of a
node's segments was not built, because a store does not know them until it trims, when they may be absent. What remains is mostly link state, 431 MB at 1,000 nodes and 4 GB at 3,000; that was before the budget for digests below.

## Under saturation

`host_saturation` puts the nodes behind shared queues in the simulator. Case A is the network of `pause_recovery.py --nodes 96` behind one queue with 30% of headroom, which stops for 1 s. In case B, 100 nodes on 20 hosts
have 80% of the capacity that they need for 3 s, and then 140%. We had expected parity and detours. Both end within a second; what persisted was control traffic, which has priority over media:

| Source | On 1,000 real relays, before and during the collapse | Change |
| --- | --- | --- |
| Advertisements | 97; 1,000 per second | Changes of liveness had no budget, and each new advertiser had full ones. All nodes of a site now keep the same four. Loads get up to a fifth of their rate while the network floods. |
| Answers to digests | With those, 75; 3,200 MB per second | A budget of advertisements |
| Repeated directory batches | 1,000; 2,500,000 per second | Acknowledgements pay for repetitions. |

| One run each | A: seconds of frames lost in 9 s; last half second under 97% | B: the same | B: advertisements per second after 7 s |
| --- | --- | --- | --- |
| Before | 6.7; 12.5 s | 8.7; never recovers | About 210 |
| No capacity reductions at all, as an ablation | 4.7; 8.5 s | 8.6; the same | About 50 |
| The three changes | 6.1; over 9 s | 8.7; the same | About 150 |
| And local repair's budget for control messages, without retransmissions on a failed channel | 2.8; 4.0 s | 8.4; the same | About 140 |

So these budgets alone gain little in a network of 20 sites, which stays near them. They matter where the rate was five times higher, and we did not measure them there alone.

**Still open.** Case A recovers 3 s after the pause, against a target of 2. Case B does not: its streams are so thin that an undisturbed control plane is a third of the load, and link state, replayed control messages and recordings'
retries keep the queues full. A queue that all links share also lowers all their capacity estimates, which then rise by 5% per second and start padding.

A first version let a successor wait 10 ms after any advertisement of its site. That exposed a race: a node that has written an advertisement while it was isolated can return as the advertiser, and is then not bypassed for its second outage.
The wait is gone, and the race remains: `KnownIssueNodeIsBypassedWheneverItReturns`.

## Leases

A registrar spends about 10 µs on a heartbeat and its renewal in the simulator's profile. That is 3% of a core at 1,000 nodes and 8% at 3,000, and four times as much once every edge has a publisher of every region. On 1,000 real relays,
5,000 publishers that switched regions raised the messages from 436,000 to 710,000 per second.

| Option, on paper | Verdict |
| --- | --- |
| Several cells in a region | No gain: an edge's names fall into all of them. |
| One path to near registrars | Halves the packets of a region's own publishers, but only 7% of those after the switches. |
| One path to all | A trunk's round trip plus its suspicion exceeds the 200 ms that a lease tolerates, so each failure or loss there would hold frames. |
| Heartbeats every 200 ms to far cells | Adds 105 ms to the takeovers that are already slowest. |
| Two nodes of each site bundle its heartbeats | About a tenth of the packets at 11 nodes per site, and safe, since it only delays messages. It needs aligned heartbeats. [Built since](heartbeat-bundles.md). |

## Joins at one cell

With 10,000 joins per second over 5,000 streams of Zipf 1.0, 100 simulated nodes received 8.5 directory entries per join, over all levels, for about 12 µs each. At a million joins per second over 250,000 streams, the report budgets
leave about 380,000 joins that reach a root, by our estimate, and as many departures at most. Each of 20 registrars would then spend 25 to 45% of a core. We did not run that rate.
