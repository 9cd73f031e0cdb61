# Heartbeats in bundles

## Problem

On 1,000 relays, 5,000 publishers that switched regions raised the messages from 0.40 to 0.72 million per second, and the forwarded packets [from 5.8 to 8.8 million](where-the-time-goes.md).

We counted the messages by type in `overlay_simulation`, on the sites and links of the scale scenario with 300 nodes in 40 sites. The ramps had its rates for 2 s, and five publishers per node had a name of a random region, as after its switches.
A *hop* is one packet on one link between sites. Thousands per second, without the messages inside a site; one run:

| Messages; hops | Publishers' ramp | Viewers' ramp | Before the switches | After them |
| --- | --- | --- | --- | --- |
| Periodic heartbeats | 13; 47 | 13; 48 | 13; 49 | 44; 300 |
| Renewals without an answer | 44; 165 | 13; 48 | 13; 49 | 44; 301 |
| Heartbeats with requests | 49; 184 | 0 | 0 | 0 |
| Renewals with answers | 48; 179 | 0 | 0 | 0 |
| Directory batches | 0 | 35; 37 | 18; 19 | 19; 21 |
| Their acknowledgements | 0 | 30; 32 | 17; 18 | 18; 20 |
| Disk counters | 4; 10 | 3; 9 | 0 | 3; 9 |

So after the switches, leases were 600,000 of the network's million packets per second, at a tenth of the scenario's streams. A lease message costs seven hops, since it takes two long paths, and a directory batch one.
In a ramp, each request caused two renewals: an empty one at once, and its answer after the sync.

## Options

| Option, on paper | Verdict |
| --- | --- |
| A lease for each site, which a delegate passes on to the edges | The fewest messages. But revocations and their acknowledgements would pass through the delegate, which needs a new proof, and two delegates to survive one. |
| Each heartbeat on one path, with different paths to different registrars | Saves 40% of the hops, and no message. |
| One aggregator, and direct heartbeats when a renewal is overdue | Its failure loses a round trip of renewals, which exceeds the 200 ms that a lease tolerates. |
| Two aggregators with one path each | While one is dead, the other may have only the second path, which can be over 100 ms longer. |
| **Two aggregators; the primary uses two paths** | Chosen: three copies for a site instead of two for each edge. The aggregators pass opaque messages, so the proof is unchanged. |
| Align the heartbeats by the wall clock | Simpler, but our clusters' clocks differed by up to 76 ms. The edges follow the phase that the primary puts into its bundles instead. |
| Forward each renewal at once | An edge would get 40 messages per interval inside its site, instead of about 8. |

## Results

220 simulated nodes in 20 sites, which has the 11 nodes per site of the full size; the same workload; per node and second, with media. The simulator is deterministic, so each is one run.

| Packets; messages | Before | After |
| --- | --- | --- |
| Publishers' ramp | 2,260; 608 | 1,585; 481 |
| Before the switches | 1,243; 201 | 959; 175 |
| During them | 3,216; 500 | 2,112; 389 |
| After them | 2,807; 390 | 1,249; 230 |
| After them, at the busiest node | 13,268; 2,138 | 4,343; 833 |

About 900 of those packets are not for leases, so leases take a fifth of their former packets. A heartbeat that is sent only for its requests now gets no renewal of its own;
by itself, that took the ramp to 1,834 packets and 502 messages.

48 real relays in six sites, with 600 thin streams of which half switch regions; totals of 24 s, one run each on a busy machine:

| | Before | After |
| --- | --- | --- |
| Packets; messages | 808,000; 209,000 | 454,000; 186,000 |
| Cores of all relays after the switches | 3.5 | 3.4 |
| A switch until its acceptance, p50 and p99, ms | 309, 456 | 296, 456 |
| Failed lease checks when one aggregator is killed, one is paused and the trunk fails | 3 | 0 |

So these nearly idle relays save no processor time, which we attribute to their wake-ups. An upgrade of 11 of them from 0.4.0 failed no lease check either.

## Costs

- **Slack.** A lease tolerated 200 ms of added round trip. The two waits take 30 ms of that, or 60 while the primary has failed, plus two hops inside the site. An edge with little slack therefore sends directly, and gains nothing.
- **Two failed aggregators** lapse the group's leases for about one round trip, until direct heartbeats are answered. The frames are held meanwhile. One failure lapses none, with round trips of 10 and 300 ms.
- **Takeovers** are no slower in the scripted cluster: claims and revocations go directly, and the registrar subtracts the aggregator's wait. The hop to the aggregator is not subtracted; it takes up to one batch interval.
- **Bytes.** Each item repeats the cell's membership, and there are three copies instead of two. The busiest link carried 20 Mbit/s instead of 16.
- **Messages fall less than packets,** since those inside a site remain: two from each edge and up to seven to it in each interval.

## What remains

A start takes three requests (ticket, claim, report of the acceptance) to five registrars, and as many answers: 30 messages instead of 45. Bundling those would add 10 to 30 ms to each start and takeover.

Nearly half of the directory's messages are acknowledgements. Holding them for 40 ms instead of 1 saved 11% of all messages and 4 to 7% of the packets in the viewers' ramp. It was not kept, since it takes 40 of the 100 ms after which a batch is repeated.
