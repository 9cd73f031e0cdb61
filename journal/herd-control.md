# Herd control

`herd.toml` puts 21,000 watched streams, 1.5 Gbit/s, on `sin`-`fra`, then gives that link 30% loss, and
later fails it three times. The three alternates have 2.25 Gbit/s together. The target of 0.999 on time
allows the loss of 65 ms of traffic in the whole run.

Runs were made in two ways. **Simulated**: `overlay_simulation scenarios/herd.toml --load-divisor 10`,
the real cores in virtual time, without a CPU limit. **Real**: `zephyr run` on an otherwise idle VM
with 32 EPYC cores. The simulator found the protocol faults, and said nothing about the last one.

## Placement policies

| Policy | On time, simulated, seeds 1 to 3 | Path changes, simulated | On time, real, seed 1 | Changes per stream, real |
| --- | --- | --- | --- | --- |
| `shortest_path` | 0.993, 0.987, 0.991 | 106,000 to 121,000 | 0.974 | 54 |
| `hysteresis` | 0.779, 0.812, 0.849 | 13,400 to 13,600 | 0.707 | 7.9 |
| `full` | 1, 1, 1 | 7,300 to 7,500 | 0.981 | 3.6 |

The real runs of all three were made before the last two changes of "Processor time" below. On `b50d1b3`, which
has the CPU time for it, `shortest_path` held every promise with 0.9997 on time and 48 changes per stream, and kept
`sin`-`dxb` at 90 to 100% (seed 1, one run).

Shortest-path routing does overload and flap: `sin`-`dxb` stays at 100% for as long as the trunk is
avoided, and each stream moves three or four times per second. We expected hysteresis to lie between the
other two. It is far worse than either. All streams pick the same alternate and must then stay on it for
5 s, whereas fast flapping is a crude form of load balancing. Queue drops are 0 under every policy,
because senders pace to the configured capacity: an overload shows as expired packets.

## What the full policy needed besides placement

On a fluid model the policy had passed every test. With real channels it delivered **0.966**, with a
stall of 8.8 s.

1. **Pacing shares did not add up.** A channel paced to its own load plus its node's whole share of the
   spare capacity, and detoured packets were not load. Nine channels between two sites of three nodes
   thus claimed the spare capacity three times. The link's queue overflowed, channels took that for a
   capacity loss, and their limits, rising by 5% per second, starved streams for 8 s. The capacity is
   now divided by demand, backlog included, first among nodes and then among a node's channels. By
   itself that removed all queue drops, and took the link failure from 20,400 missed viewer-frames to 0
   and the loss step from 92,000 to 850. (The figures after the change are from a shortened scenario
   with the same load.)
2. **The loss step was noticed after 650 ms**, because the estimate averaged over a long history of 0.07%.
   With the links' change detector it takes about 200 ms.
3. **Our own regression.** For large sites we had sent a failed channel's packets both to a sibling
   channel and along the detour ([stream ownership](stream-ownership.md)). Each sibling failed in turn
   and replayed its copies, up to three detours per packet: 3,000 missed in the loss step and 4,100 in
   the failure. A copy is now marked as a duplicate and never replayed, and a lossy channel uses no
   sibling: 0 and 0.

## Processor time

Real relays still failed. The `fra` nodes, which receive, forward and deliver 700-byte packets, were 65
to 70% busy before any fault. After a failure the alternates run at 100% for half a second to clear the
backlog, which is 1.45 times the normal packet rate. A node that falls behind makes every packet late,
late packets get parity and replays, and in one run that state lasted 26 s.

| Change | Own effect |
| --- | --- |
| mimalloc instead of glibc's allocator | Simulator CPU 7.9 to 8.0 s against 8.9 to 10.5 s. Loss step on real relays: 1.0 against 0.72 and 0.91; a second mimalloc run, with 16% of the CPU stolen by the host, gave 0.78. |
| No replay of acknowledged packets if the detour lacks capacity | Viewer-frames missed in the failure, four runs each: between 40 and 236,000 without the replay, between 133,000 and 334,000 with it. |
| No retransmission by a channel that local repair has taken over | Simulated: removes up to 49% of a link's worth of useless sending for 200 ms. Not timed on real relays. |
| Batch interval up to 2 ms on a busy core thread | With a fixed 2 ms, the busiest threads worked 9 to 20% less and the machine 5 to 14% less, but the failure was no better: an overloaded thread has large batches anyway. |
| Transparent huge pages for the allocator | Core threads 5 to 12% less busy in alternating runs, for 7 MB per idle relay. |

| Real runs, on time (worst second) | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| First three changes | 0.981 (0.43) | 0.753 (0.18) | 0.992 (0.68) |
| With adaptive batches and the links' prefetching | 0.989 (0.56) | 1.000 (1.00) | 1.000 (1.00) |
| With huge pages | 0.9997 (0.980) | 1.000 (1.00) | 1.000 (1.00) |

The margin was thin: every run on a shared machine collapsed, and a later commit failed seed 1 on an idle one.

## Why a busy node collapsed

We had guessed that `fra` ran out of CPU. A profile of each core thread, with metrics every 250 ms, showed
`fra` at 50 to 65% after the loss step, and five other causes.

1. **Long iterations throttled the links.** An iteration read the whole socket before it sent, and a pacer
   releases 10 ms of capacity at once. `ist`, one node that goes from idle to 1.3 Gbit/s, was offered
   53 MB/s on one channel and sent 8. The receive phase now ends after 3 ms, and the channels add the age
   of the unread input to their timeouts. A larger pacer burst was rejected, because it needs deep buffers
   on the link. After a pause of over 350 ms the socket is still read first.
2. **The heap grew at the worst moment.** Zeroing new huge pages was 23% of `ist`'s thread and 18% of
   `bkk`'s after the step; on this VM one such fault takes up to 10 ms, which starts cause 1, whose queue
   needs more pages. `HeapReserve` faults in 475 ms of the busiest link's traffic beforehand, up to 84 MB
   per relay: 2.8% on the transit nodes.
3. **Keyframe requests sustained the overload.** With gaps in every stream, one `sin` node received
   38,000 directory entries per second instead of 8,000, and the publishers' bitrate rose by 20%. A worker now
   has a budget for requests after gaps. By itself it did not end the collapse.
4. **The emulator invented queue drops.** After a delay of its own it read one socket after the other, so
   older packets entered a direction's queue after newer ones and seemed to have waited over 50 ms.
   Channels that see drops lower their capacity for many seconds. In receive order, the queue drop
   ratio of a collapsed run is 0 instead of 0.002 to 0.005.
5. **Core threads waited for a processor** for 30 to 45% of the time, as long as the workers, to which a
   delay is harmless. With a nice value lower by 10 they waited 10%, but the load generator was up to 387 ms
   late, so it is lower by 5.

The first 25 s of the scenario, with the step at 20 s, on 32 cores with a load average of 40 to 55; one
run each, so only large differences count:

| Version | On time (worst second) | Afterwards |
| --- | --- | --- |
| Prefetching, worker batches, causes 3 and 4 | 0.55 (0.09) | Collapsed before the step, and never recovered |
| And cause 5 | 0.94 (0.35) | Recovered after 2 s |
| And causes 1 and 2, with the links' cheaper parity | 0.94 (0.66) | Recovered |

The whole scenario beside 11 looping compilers on an otherwise idle 32-core VM, alternately, seeds 1 to 3,
before and after all of this and [the cheaper small frames](small-frame-cost.md):

| Commit | On time | Longest stall (ms) | Mean busy share of `fra/0` |
| --- | --- | --- | --- |
| `3670fb9` | 0.324, 0.547, 0.509 | 16,395 to 39,927 | 75 to 78% |
| `b81dea2` | 0.999998, 0.999999, 1.000000 | 582, 461, 444 | 34 to 35% |

With a load average of 45 to 60 the scenario still failed (0.984 and 0.973), but recovered within 3 s of
each fault. In the second run the backlog of the failover made the site take `fra/0` for slow, which moved
its streams twice in half a second. In a loaded site, a node must now lag for 3 s first.

About one join in 15,000 loses the one or two frames after its first keyframe. In the six cases examined, that
keyframe was 280 to 460 ms old, so it was probably a retransmission that reached the node after the join, while its
successors had passed before it. With seed 2 this hit 2 of the 117 frames of the first second with viewers, which made
that the worst second (0.983). Not fixed.

Left undone: replaying last the packets that were sent more than half a round trip before the silence.
They have all arrived in our emulator, but a real cut can lose them.

## A stall is not a capacity loss

On a busy host `celebrity.toml` never recovered: 282 reductions had set channels' limits to a momentary
rate. A reduction now needs drops or a queue of 150 ms, and ends when the link delivers 1.2 times the
measured capacity. At 1,000 nodes, one machine with 50% steal made its links look degraded and caused
shedding at 40% load, so a bottleneck now counts only if most of a link's load sees it; that rule has
a unit test but was not run at scale. A slow node that stays live still keeps its streams.

## Shedding

Ingest nodes do not know each other's streams, so the link's site advertises one level and finds it by
feedback. The fluid model hid two faults. Simulated, with 300 small and 40 large audiences on three
links of 10 Mbit/s:

| Controller | Seconds until the large audiences are served | On time over 20 s, seeds 1 to 3 |
| --- | --- | --- |
| Proportional steps, doubled without a response | 8 | 0.87 to 0.90 |
| Secant steps; restores only after 1 s under 80%, in bounded steps | 6 | 0.91 to 0.94 |
| The same with the secant step damped to 0.6 | 6 to 8 | 0.91 to 0.93 |

The undamped step shed all ten streams of a small link at once, and we landed it before running that
test. Until the search ends every stream on the link loses frames, which is the weakest part of this
design; dropping by audience in the link's queue would fix it, at the price of a priority in each packet.

The unit test of this case passed with its own seed, but with only 36 of 54 others. Keyframes make a 10 Mbit/s
link's load vary by 30%, so each dip under 100% restarted the 1 s delay of an overloaded alternate, and
restoring overshot.

| Change alone | Seeds of 24 that pass |
| --- | --- |
| None | 14 |
| Shed streams move to spare capacity with 0.4 times the probability | 12 |
| They judge that capacity by the peak load | 17 |
| Shedding aims at 80% instead of 90% (kept) | 17 |
| Restore steps of 0.3 times the size (kept) | 20 |
| Only a load under 80% restarts the delay (kept) | 20 |

With the three together, 29 of 30 new seeds passed, against 22, and 1.5% more frames arrived on time.

The last change had a price. A link at 80% with interleaved parity passes 100% with the retransmissions of each long
burst, and two such peaks a second apart shed streams. The load must now also average over 100% in between. The test
then passed with 36 of 36 further seeds, against 35 before.

## The scenario on a contended machine

Two of three runs collapsed on a host with 35% steal, so we suspected the changes to flooding and local repair. We ran the first 40 s on 24 cores with a load average of 65 to 90, alternating with `40033c75`.

| Version, seed | On time | Relays' wait for a CPU, s |
| --- | --- | --- |
| New, 2 | 0.99994 | 3 |
| Old, 2 | 0.78 | 89 |
| New, 3 | 0.36 | 216 |
| Old, 3 | 0.20 | 300 |

Both collapse once they wait for processors, and neither recovered within the run; two of the three collapses began before any fault.

In the simulator, at a tenth of the load, the loss step shed frames in 5 of 10 seeds before local repair changed, and in 2 afterwards. Those two alone had looked like a regression. Seed 1 now stalls a viewer for 1,356 ms,
against at most 741 in any seed before; we did not trace that. It passes if one channel's loss bursts count for the whole link again, and seed 3 does not.
