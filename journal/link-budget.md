# One budget for each link, and shedding in the queue

Target: after a link at 80% load silently loses half its capacity, the streams that are not shed lose nothing after 300 ms.
**Met on a short link, and up to a round trip plus 220 ms otherwise**; the figures are in [docs/internals/overload.md](../docs/component-results.md#a-link-that-loses-capacity).

## Problem

Three things took seconds. Each channel needed two intervals of 100 ms and 50 kB to measure a bottleneck, by itself. Its queue then sent by due time,
so every stream was late. And the sources shed only after a second, in steps that overshot.

## Steps

`capacity_drop --streams 400`, seed 1, two nodes per site and 78 ms unless stated. At best about 220 of the 400 streams fit. The second figure is the viewer-frames
that were missed without being shed, in the first 5 s and in the next 15.

| Change, cumulative | Streams never shed | Missed |
| --- | --- | --- |
| Packets carry the audience, and an overloaded queue sends by priority | 52 | 9,238; 4,184 |
| The site estimates the capacity from sums; the link monitor's model of the backlog is deleted | 78 | 29,797; 3,208 |
| The estimate follows the measurement for one round trip; no choice of gateways by loss on a degraded link | 165 | 6,236; 0 |
| No source repair across a full link; a second reduction is no longer taken for a transient. With four nodes and 20 ms: | from 45 to 151 | from 5,299 to 3,518; 0 |

The version before the first row was not run with this benchmark.

**Estimates of single channels.** With several channels, one that slowed down left its room to the others. Its loss stayed the same, so it concluded that the
loss was random, took the queue for its base delay, and sent at the configured rate for good. Thin channels also needed 600 ms for their evidence.

**The first sum was 40% too high**, because it included a node's report from before the congestion. That is the regression in the second row.

**Two repair loops** appeared only once the estimate held. The channels' loss estimates decayed at different times, so one looked three times as lossy as its sibling, and its
whole queue was replayed over the same link: 1,950 Mbit/s offered to a link of 134. And egress nodes requested queued frames from their sources, which doubled the offered load.

**The rank on the wire.** An earlier attempt found no bit in the body that 0.3.1 ignores. The overlay header is rewritten at each hop, so a hop adds the byte only if its neighbor's hello allows it.

**When to order by priority.** Entering at any backlog of 40 ms with excess demand was a wrong guess. When the trunk of `herd.toml` fails (simulated at a fifth of the load,
detours 75% full), the detours are overloaded for some hundred milliseconds, and the order of due times just gets everything through:

| Viewer-frames lost at the failure | Seeds 1 to 3 |
| --- | --- |
| Before | 0, 0, 18 |
| By priority from 40 ms | 2,749, 2,891, 2,666 |
| By priority only on a degraded link, or once an original has under 30 ms of slack; chosen | 0, 0, 0 |

The price: when the configured capacity is exceeded, the order changes late, and the lower half of the streams that fit is shed once, for up to half a second.
Moore and Hodgson's rule, which drops the fewest, was not built: it keeps the surviving packets at their deadline, without time for a retransmission.

**Parity behind a short queue.** Bursts that overflow a buffer of 20 ms leave no standing queue, and a lower threshold had failed on jitter. Overflow loses only datagrams that
meet a queue, whereas jitter is independent of loss, so the channel compares the two loss rates. `parity_sustains_congestion` lost 1.7 and 1.3% before, and 0% in three runs after.
On a busy machine it still failed, and the metrics showed 4 to 6 MB/s of parity for 1.5 MB/s of media, on a link of 2.5 MB/s. The comparison had three faults:

- It subtracted the host's scheduling margin from the queue, so a late host saw no queue of 20 ms. Lateness is as independent of loss as jitter, and needs no allowance.
- A link that parity fills throughout has no datagram without a queue to compare with. Heavy loss behind an uninterrupted queue now counts too.
- The verdict lasted for 2 s, and the loss model's memory of the overflows for about 30 s, so parity returned in full. The verdict now lasts as long, or until a loss is shown to be random.

| Frames in gaps, three runs at a time on four busy cores | With the second of loss | Without |
| --- | --- | --- |
| Before | 3.6 to 9.5% in six runs | 1.8 to 7.8% in three |
| All three changes; not measured separately | 0% in twelve | 0% in three |

**The budgets that remain.** The bound on a node's copies and that of source repair are now one `CopyBudget`. It and `ParityBudget` were to yield to the link's budget, but a link's
capacity bounds neither the processor time of copies, which [collapsed overloaded hosts](overload-feedback.md), nor parity on a link whose capacity has silently fallen.

**The second step of the level.** `CapacityDropTest` depended on its seed. The queue kept 17 to 19 of 40 streams, and the level's second step then shed up to six more: it came after 700 ms, when the smoothed load
still held part of the earlier excess, and it was squared. That suits a thread, where too small a step damages every stream, but not a link.

| Streams never shed in 32 seeds, least and median | One node, 20 ms | Two nodes, 40 ms | One node, 125 ms |
| --- | --- | --- | --- |
| Before | 9; 15 | 9; 14 | 10; 14 |
| The second step after 1.2 s | 10; 17 | 9; 16 | 10; 14 |
| The second step is not squared | 14; 18 | 12; 16 | 10; 14 |
| Both; chosen | 17; 18 | 12; 16 | 10; 14 |

At 125 ms the level was not the cause. The datagrams of the first round trip were sent again by priority, although the link's full buffer made them late, and displaced the originals of other streams.

| Change at 125 ms, cumulative; 32 seeds | Streams never shed | Last lost frame, ms; the test allows under 450 |
| --- | --- | --- |
| Before | 10 to 17 | 436 |
| An overloaded channel judges a retransmission by the link's current delay | 15 to 20 | 465; shedding had hidden those streams' losses |
| An overflowing lane reports every 4 ms instead of 20 | 15 to 20 | 444 |

A smaller shortfall or a shorter window as evidence changed nothing, and a lower first estimate shed more.

**The creeping estimate.** On that link the estimate rose to 115% of the capacity, and the buffer overflowed before the report of its queue returned. `PaddingDoesNotReduceDelivery` passed with 6 of 16 seeds.

| Growth above the measured capacity | Seeds with frames that were missed but not shed |
| --- | --- |
| 5% per second | 12 of 16, up to 1,465 viewer-frames |
| None beyond 100% or 105% | Still over the test's bound in 4 and 2 of 12. An earlier attempt also left a recovered link its estimate. |
| 2.5% | 2 of 16 |
| 1.5%, while the link carries half of that capacity; chosen | 0 of 32 |

The price: a busy link that has recovered, and sheds nothing, takes about 12 s instead of 4 to disprove its measurement. Four of those seeds deliver 168,000 to 172,000 viewer-frames, below the test's
175,000, which was set for the audiences of its own seed. That seed delivers 187,000 to 196,000 at 32 different times of the drop.

## Limits

- **The first round trip.** The sender learns of a drop one buffer (50 ms), one round trip and 50 ms of measurement after it, and a queue of 15 ms must form first. A datagram that is lost until then
  arrives again after 1.5 round trips and two buffers: 475 ms at a round trip of 250 ms. No sender can meet 300 ms there.
- **Replay on a link that has silently lost capacity** is the same case: live media alone does not reveal the loss, so the first round trip of the replay overflows the buffer. It cost 120 to 130 viewer-frames
  instead of 138 to 148, once. This is a choice and no physical limit. Storage that may exceed the proven rate by a quarter per round trip would avoid it with a buffer of 85 ms,
  but would take 10 round trips to grow ninefold on every healthy link; an [earlier slow start](bugs/bug-open-backbone-issues.md) made fetches fail.
- **A backlog of segments with 1 Mbit/s per node** still does not drain. One cause is that a chunk is on one channel, which has an equal part of its node's headroom. Sending all of a node's storage on one channel
  left 5.1 segments per stream instead of 17.8 (the limit is 5), and giving a sole backlogged channel all the headroom 14.6. Neither was kept.
- **Real relays still lose frames when the trunk fails**, although the simulator does not: `herd.toml` with all other capacities at 92%, on a shared machine, lost 7,300 and 19,500 viewer-frames,
  against 194,000 and 16,900 before, in alternating runs. The simulator spends three times its usual CPU time in the 100 ms in which the sources reroute, so we suspected CPU time. [That was wrong](trunk-failure.md).
- A channel orders only its own streams. With 2.5 streams per channel, 5 to 13 of 40 streams were never shed, instead of 15 to 20.
- A node that lacks CPU time still sheds only through the sources. Its neighbors could pace to the rate at which it reads, but a delay that they do not cause would then starve them all.
