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
| `full` | 1, 1, 1 | 7,300 to 7,500 | 0.981 then; 0.9997 now | 3.6 |

The real runs of all three were made before the last two changes of "Processor time" below.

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

The margin is thin: every run on a shared machine, and every run with over 10% of steal, collapsed.
The next gains are to drop duplicates before the in-site fan-out, and to replay last the packets that
were sent more than half a round trip before the silence. Those are a third of the replay and have all
arrived in our emulator; we left that because a real cut can lose them.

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
