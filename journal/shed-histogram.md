# One shed controller, with a histogram

Target: at two and three times capacity, 90% of the peak's goodput, the kept streams 99.9% decodable, and recovery within 3 s.
**Met for a starved transit node; not met for six relays on one CPU.** [docs/internals/overload.md](../docs/internals/overload.md) has the figures.

## Problem

Traces of the [previous controller](overload-control.md) showed three faults. It searched in levels, not in load, so it doubled its
steps until almost everything was shed, and then needed 8 s to return. It restored until the queue grew again, and each probe cost
frames. And links had a second controller with the same weaknesses.

## Design

Packets cannot carry a priority that a released node ignores, but advertisements can carry a field that it drops. Each site advertises its
ingested load by priority, and the network's sum converts "keep 45%" into a level. The histogram of the overloaded resource itself would
be exact, but needs sampled packets along every tree; not built. Once shedding, the controller holds the utilization at a target instead of
probing for a queue: in the traces, delays stayed under 10 ms up to 85% and ran away above 95%.

## Steps

Eight-core and four-core VMs. **The noise is larger than most effects**: VMs differ by a factor of two, and memory that the guest
has not touched is slow, so the first run after touching it is the best. Kept frames decodable, six relays on one CPU, 1,000 to 1,800 streams:

| Version | Runs |
| --- | --- |
| Before | 0.25, 0.29, 0.37, 0.39, 0.41, 0.52, 0.57, 0.63, 0.96, 0.997 |
| The histogram alone | 0.79, 0.96 |
| And slow start, viewers admitted while all edges shed, a worker's maximum delay, additive restoration | 0.86, 0.985, 0.997, 0.997, 0.998, 0.999 |
| The same without slow start | 0.74, 0.94 |
| Final: a lull under 80% resets the backlog, a relapse needs a backlog, steps wait twice the queue's delay and repeat only above 100% | 0.49, 0.90, 0.91, 0.986, 0.992, 0.993, 0.996, 0.999, 0.9997 |
| Alternating with it: nodes without the first two rules | 0.78, 0.88, 0.91, 0.93, 0.96, 0.97, 0.97, 0.994, 0.9999 |
| And nearly without the other two | 0.93, 0.96, 0.97, 0.97, 0.975, 0.99, 0.999, 0.999, 0.9998 |

The last row has the better worst case and the worse median. We kept the final rules, because with the earlier ones a starved transit node
shed down to 2% of its load and had a goodput of 15,000 to 24,000 in eight runs of nine, against 22,000 to 33,000 now. On the last set of VMs the previous
controller kept that node's streams intact too, with 18,000 to 28,000; on earlier ones it gave 0.80 to 1.

| Finding | Remedy |
| --- | --- |
| Refused clients retry every edge each 200 ms. The first edge to recover took 828 viewers against about 200 at the others, and then shed 99% of its streams without relief. | `SlowStart` |
| A worker's mean input delay was 60 ms while frames expired at ingest. | Its maximum counts. The gain is not clear from four runs. |
| Restoring by a factor took 10 s from 2% of the load, or overshot with a shorter time constant. | The step is additive, with the slope seen at the last overload. |
| Without the reset at a lull, two separate bursts on a link started shedding, and `gray-failures` stalled for 2.1 s on main. | The reset, which the links' old controller had. |
| On a crowded host the utilization can exceed the target at any load, which would shed everything. | Only a demand over 100% repeats a step, and streams always return slowly. |
| A starved node's neighbor retransmitted more than it was offered. Wrong guess: that the timeouts of urgent packets caused it. Without them, 156 MB/s instead of 174. | None. It is why the first seconds are lost. |

## Links

Undecodable percent of all frames / of the kept frames, and the mean longest stall that no `overload` gap explains; simulated, seeds 1 to 12:

| Kind | Before | This controller | Everything, with the [limited bypass](ablations.md#second-round) and others' work on links |
| --- | --- | --- | --- |
| `shed` | 36.9 / 27.2, 3.8 s | 29.4 / 16.8, 2.8 s | 26.0 / 17.6, 2.4 s |
| `narrow` | 23.1 / 19.2, 2.6 s | 23.7 / 19.4, 2.2 s | 5.6 / 3.6, 1.3 s |
| `narrow3` | 33.8 / 28.9, 3.1 s | | 28.3 / 20.3, 2.0 s |
| `narrowstep` | 51.4 / 39.7, 6.0 s | 57.8 / 38.1, 3.4 s | 57.5 / 40.1, 2.8 s |

Streams behind a link now also resume at a keyframe; alone, that took the kept frames of `shed` from 22.0 to 16.2. The simulator's `max_stall_ms` includes the time
for which a stream is shed. It therefore grows when the level is steady, in `narrow` to 5.6 s on average and up to 16 s, and says little. `narrowstep` got worse.

## The resource's own histogram

The network's histogram [fails](bugs/bug-full-link-sheds-every-stream.md) when a link's audiences differ from the network's. Packets have carried their priority since 0.4.0, so a resource can now measure its own.
A search between the last levels that were too low and too high was not built: its first step still sheds every stream, and it needs more steps the smaller the link's part of the network is.

The exact histogram made another fault visible. With streams whose keyframes coincide, the load swung between 55 and 100% every 2 s. Each peak caused a step up and each trough a step down, and the link was 70% full.
A shedding link now steps up for a mean over 1 s or a backlog, and down by the larger of the mean and the current load.

Missed / undecodable percent of all frames; simulated, seeds 1 to 6. The first kind is the network of `OverlayTest.OverloadShedsWholeStreamsAndTellsTheirViewers`.

| Variant | Coinciding keyframes | `shed` | `narrow` | `narrow3` | `narrowstep` |
| --- | --- | --- | --- | --- | --- |
| The network's histogram | 2.2 / 5.9 | 7.0 / 13.7 | 6.0 / 9.5 | 6.5 / 10.9 | 37.7 / 61.0 |
| The link's | 2.5 / 7.0 | 7.4 / 14.4 | 6.5 / 8.8 | 10.1 / 13.4 | 25.7 / 57.7 |
| **And the mean, with a backlog of 40 ms** | 1.7 / 4.9 | 6.9 / 13.8 | 8.1 / 10.2 | 10.1 / 13.2 | 20.9 / 54.7 |
| With 150 ms | 1.6 / 5.2 | 6.6 / 13.4 | 8.0 / 10.3 | 10.3 / 13.9 | 21.5 / 55.7 |
| With 75 ms and a mean over 2 s, which would restore streams later | 1.6 / 4.8 | 7.3 / 14.4 | 7.8 / 9.7 | 9.2 / 12.9 | 20.7 / 55.1 |

`narrow` and `narrow3` got worse. Their streams are up to a sixth of the link, so single streams decide: most of the difference in `narrow3` is one seed, which went from 9 to 25%.

## The first second of a thread's overload

In the fluid model of `OverloadControllerTest`, from 60% of the capacity:

| Demand | First step, ms | Input expires for, ms | The same if the trigger uses the wait of new input |
| --- | --- | --- | --- |
| 1.3 | 1,250 | 0 | 1,100; 0 |
| 1.5 | 1,050 | 250 | 750; 0 |
| 2 | 700 | 400 | 500; 200 |
| 3 | 550 | 1,900 | 400; 1,900 |

The last column was rejected: it sheds streams for the burst of one failover, 1.5 times the capacity for 600 ms, which loses nothing now. At a demand `d`, input that arrives after `t` waits `(d - 1) t`, and a level takes 150 ms to act.
So the step must come within 325 ms at twice the capacity, and within 87 ms at three times, when the overload cannot be told from such a burst. Only a sender that paces to its neighbor's processor, and sheds in its own queue, could do better; that is not built.
