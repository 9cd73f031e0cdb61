# The second after a trunk's failure

## Problem

A trunk with 21,000 streams fails, and its three detours together have room for them. Real relays lost 880 to 19,500 viewer-frames, and sometimes shed streams. We [suspected](link-budget.md#limits) the processor time of rerouting each stream.

The scenario is the load of `herd.toml` with two or three nodes in each site, and detours of 720, 790 and 830 Mbit/s that take 97, 115 and 164 ms.

## The limit

The trunk is suspect about 145 ms after its failure, and 223 ms of its traffic are then unacknowledged. On detours that the load fills to 75%, that is a queue of 160 ms, which drains in 0.6 s.
The oldest lost packet is about 215 ms old when it leaves. So every packet can arrive in time, but on the longest detour none of the first 300 ms has time for a retransmission. Its links lose 0.84%, which predicts 650 lost viewer-frames; a quiet run had 882.
No stall can be much under 350 ms.

## Profile

Cores of all relays at a third of the load and capacity, from `perf` in one run without the changes below:

| | Before | The first second |
| --- | --- | --- |
| Placement of streams | 0.01 | 0.025 |
| Detours and replays | 0 | 0.01 |
| Parity | 0.03 | 0.17 |
| Other link code | 0.19 | 0.35 |
| Directory | 0.05 | 0.12 |
| The rest, without the kernel | 1.27 | 1.6 |

**The guess was wrong.** Rerouting takes 1% of the time, and 0.04 cores at the full load, so rerouting by path was not built. The relays need 1.4 to 1.5 times their former processor time for as long as the paths have twice the hops.
A machine without that reserve collapses with or without the changes below: on ten contended cores, both versions were 75 to 83% decodable.

## Causes

A trace of each channel's queue and pacing rate, every 20 ms in the simulator, showed five.

1. **One node carried each detour.** A stream's detour and its owner in each site came from the same bits of one hash. One node of `ruh` sent 139 of its link's 158 Mbit/s.
2. **The channels overflowed the detour's buffer.** On an idle link their shares [add up to more than its capacity](site-capacity-shares.md), here 2.1 times, and they all got a backlog at once. Cause 1 had hidden this in small sites, since only one or two channels sent.
3. **A backlog turned parity off,** in the very packets that it left no time for a retransmission.
4. **Shares were up to 50 ms old.** The first node to report its backlog took nearly all of the link, and the others had under 1% until their own reports.
5. **The order by priority outlasted the excess.** A starved channel entered it, and stayed until its backlog was gone. The lowest priorities were then shed, although the order of due times would have delivered them.

## Options

Simulated at a sixth of the load, with batches of 2 ms. Frames lost at egress nodes, by seed:

| Variant | Two or three nodes per site | Four times as many |
| --- | --- | --- |
| Before | 10, 24, 34, 22 | 1,747 with shedding, 19 |
| Another hash for detours (1) | 151, 206, 250, 36 | |
| And 8% of parity in a backlog (3) | 5, 125, 122, 178 | 17,635 with shedding, 816 |
| (1), and exclusive shares for a backlog of replays (2) | 5, 55, 67, 5, 17, 67 | |
| (1), (2) and (3) | 0, 0, 0, 0, 10, 0 | 58, 19 |
| The same with 15% | 0, 0, 0, 2, 0, 2 | |
| (1) to (3), and old packets only on detours with time for a retransmission | 0 in six seeds; up to 4,095 where the short detours are small | |
| **All five** | 0, 0, 0, 0, 0, 24 | 115, 10, 29, 38 |

Causes 4 and 5 showed when the trunk of `herd.toml` suddenly loses 30%; simulated at a tenth of the load:

| 12 seeds | Frames lost | Seeds that shed | Longest stall, ms |
| --- | --- | --- | --- |
| Before | 0 | 0 | 470 |
| (1) to (3) | 248 | 1 | 922 |
| And the order by priority ends under 90% of the pacing rate (5) | 78 | 0 | 528 |
| Or a report within 10 ms of a rise in demand (4) | 5 | 0 | 496 |
| **All five;** only a backlog of replays causes that report, since every keyframe would in a large site | 41 | 0 | 562 |

So that case is slightly worse than before, in two seeds of 12. We did not trace those. With the unshortened ramps of `herd.toml`, one of ten seeds still sheds: seed 1, with 354 viewer-frames and a stall of 967 ms. Just before these changes that seed lost nothing; the others were not run then.

Not built: replaying last the packets that were sent more than half a round trip before the silence. They are a third of the replay, and have all arrived in our emulator. But a real cut loses them as often as not, and the sender cannot tell.

## Real relays

A third of the load and capacity on eight cores of a busy machine, alternately, seeds 1 to 3. No run shed a stream.

| Version | Viewer-frames lost | Decodable | Longest stall, ms |
| --- | --- | --- | --- |
| 0.4.0 | 1,803; 1,577; 751 | 0.9889, 0.9898, 0.9957 | 529, 483, 478 |
| All five | 0, 0, 5 | 1, 1, 0.99996 | 448, 445, 441 |

Three more runs of the new version lost 0, 1 and 0.

**At the full load the target is not shown.** On 12 cores of a busy machine the new version was 98.0 and 95.8% decodable, broke `deadline` and stalled for 656 and 787 ms; 0.4.0 had 95.9% and 1,228 ms. Nothing was shed.
The load generator was late in all three runs, and the relays' threads waited 5 to 6 s for a processor in the second of the failure, against 0.01 s in the quiet run above. Most packets expired on the last two links of the longest detour.

With (1) to (3), 18 of the 20 variants of `trunk_failure_variants.py` kept every promise at that scale, shed nothing, were 99.999% decodable and stalled for at most 475 ms. In the other two the load generator was 255 and 358 ms late.
Variant 5 lost its frames before the failure. Variant 4 shed streams and stalled for 1.1 s; in three more runs on eight cores instead of six it lost nothing, and neither did the code before these changes.

### The 20 variants

After [shedding by a link's own histogram](shed-histogram.md#the-resources-own-histogram), all 20 variants kept every promise at a fifth of the load on five cores, shed nothing and stalled for at most 444 ms. Variants 1 and 4 at half the load on nine cores stalled for 395 and 433 ms.

The full load of the first scenario lost no frame in the simulator, with a stall of 442 ms. On real relays of a busy machine it broke `deadline` in both runs, with a late load generator, and shed nothing:

| Cores | Waits for a processor in the second of the failure, s | Viewer-frames lost | Longest stall, ms |
| --- | --- | --- | --- |
| 15 | 6.5 | 110,990 | 1,508 |
| 19 | 4.7 | 19,399 | 698 |

The detours are full for about a second, so every wait on them adds to a queue that has no slack.

### The sudden loss of 30%

The seed that still shed had a detour whose offered load had fallen to just below its pacing rate, so the order by priority lasted for 600 ms. That order now ends at 100% of the pacing rate instead of 90%.
Of 18 seeds, two had shed 409 and 44 viewer-frames, with a stall of up to 964 ms; those two now shed none, and stall for 395 and 491 ms. In a lasting overload with coinciding keyframes, 5.5% of the frames are undecodable instead of 4.8%.
`SheddingTest.ShedsNoBacklogOnceTheOfferedLoadBarelyFits` fails without it.

## Costs

- A backlog gets up to 8% of parity, and drains that much slower. Parity took 0.19 cores in the first second instead of 0.17.
- Exclusive shares leave a part of a link unused until the demands are known. When a hub of 12 nodes died, the longest stall was 444 ms, against 400 with overcommitted shares and 480 before.
- A late host still sends no parity, so the longest detour then loses what its links lose.
