# Keeping overload from amplifying itself

## Problem

On a host that was short of CPU, `steady` fell to 0.6 on time with an overhead of 1.3, and did not
recover. On 50 overloaded machines, each node sent 1,300 MB for 177 MB offered. Every repair mechanism
mistook overload for the fault that it exists for, and answered with more work:

| Symptom of overload | Taken for | Reaction |
| --- | --- | --- |
| Datagrams leave later than their recorded send time | A queue on the link | A lower capacity, which returns by only 5% per second |
| Reports are late | A failure | Replays and detours, of the same packets at each suspicion |
| Packets have little slack | No time for a retransmission | Up to 24 parity symbols for a block of one |

## Local lag

A channel averages how long reports wait between the kernel's timestamp and their processing. Four times
that lag is added to its timeouts and subtracted from the queue that it measures; above 8 ms, parity is cut.

12 s of `steady` confined to 12 cores that other work also used; three alternating runs:

| Version | On time | False capacity reductions | Suspicions |
| --- | --- | --- | --- |
| Before | 0.610, 0.578, 0.693 | 16, 13, 9 | 176, 189, 209 |
| mimalloc alone | 0.798, 0.857, 0.733 | 5, 7, 3 | 72, 104, 186 |
| mimalloc and the lag | 0.99997, 0.960, 0.99999 | 0, not recorded, 0 | 12, not recorded, 11 |

The first attempt used 6 cores, half of what the scenario needs, and corrected only capacity and parity.
Every variant gave 0.30 to 0.40 there, although false reductions fell from 28-39 to 3-9 and parity by up to a
half. No damping helps a node that lacks the CPU time for its offered load.

## Budgets

A packet is replayed once per channel. `RepairBudget` then bounds a node's copies at 25% of its traffic
over 4 s, and a channel's parity at three times its media, or 0.6 times under stress. The bounds are far
above what a real failure needs: the site failure and the loss sweep gave the same results with them. A
limit of one parity byte per media byte was rejected, because one stream on a bursty path without time
for a retransmission uses three.

## Parity on saturated hosts

Those parity limits did not hold where it mattered. A quiet channel had earned 2.4 s of media as credit even under
stress. And in a run of 1,000 nodes, machines whose network queued for 100 to 300 ms were not considered stressed at
all, having neither local lag nor suspicions: one node sent three parity bytes per media byte on 76 thin channels.

| Change | Evidence |
| --- | --- |
| None inside a site or for late symbols; under stress, a budget over 300 ms | Parity had been 35% of a starved core thread. Not measured alone. |
| A round trip 50 ms above its minimum of 15 to 30 s is stress | A thin channel behind a queue, in a test: 0.67 parity bytes per media byte before, under 0.5 after |
| Rejected: without stress, at most 0.15 + 30 × loss | One stream with no time for ARQ, 0.3% loss in bursts of 2: 100% decodable fell to 97.4% |
| At most 0.5 + 25 × loss | That stream is at 100% for 71% overhead instead of 210%. With bursts of 4: 99.68% for 71%, instead of 99.94% for 310%. |
| Stress lasts 2 s, and means no parity if the earlier loss was under 1% | See below |

The scale scenario with 24 nodes, shortened to 36 s and confined to a few cores; each pair of modes ran side by side:

| Version, cores | Hybrid: on time | Parity per offered byte | ARQ: on time |
| --- | --- | --- | --- |
| Before, 6 | 0.23, 0.24 | 0.08-0.12 | 0.54, 0.37 |
| Without the last change (and with cheaper thin channels), 6 | 0.99995, 0.99992 | 0.02 | 0.99996, 0.99991 |
| The same, 4 | 0.41, 0.43, 0.43 | 0.11-0.13 | 0.62, 0.75, 0.89 |
| With it, 4 | 0.50, 0.48, 0.47 | 0.01-0.04 | 0.42, 0.77, 0.73 |

On four cores both modes collapse, and ARQ alone still did better in two runs of three. We did not find out whether
that is noise from the shared machine.

## Shedding for a saturated core thread

Routing shed streams for a full link, but a relay that lacked CPU damaged all of its streams. A node now
advertises a shed level of its own. The signal is the mean wait of its datagrams: a thread at 100% often
keeps up, because larger batches are cheaper, and the share of waits over 30 ms, which marks a slow node, is
high on any VM with steal. The level changes no view version; otherwise each step would make every node review
its directory and sessions.

The test: 265 watched streams, 750 Mbit/s, cross one transit relay, whose core thread shares a core with ten
busy loops for 22 s, which leaves it about half of what it needs. Two runs each, on a very busy machine:

| Version | On time over 45 s | Stalls over 1 s | Viewer-frames expired |
| --- | --- | --- | --- |
| No shedding for CPU | 0.54, 0.54 | 2,734, 2,379 | 513,000, 211,000 |
| Shedding | 0.77, 0.72 | 1,755, 3,004 | 205,000, 212,000 |
| And datagrams older than 250 ms are discarded (one run) | 0.84 | 287 | 123,000 |
| And steps every 750 ms instead of 1 s, from 50% load instead of 80% | 0.84, 0.80 | 596, 662 | 104,000, 87,000 |

The first version also lacks the [cheaper frames](small-frame-cost.md). Without discarding, iterations grew to
seconds. The last version reacts a second earlier and sheds more than it must. With eight loops it lost 582
viewer-frames as expired and 24,190 as shed.

In one of its runs the overload returned once: a thread that competes for its core appeared only 8% busy just below its
limit, so the node restored too many streams. The load should include the run-queue wait before an iteration.

### Why it took 6 s

A trace of the same test, shortened to 32 s: 1.6 s passed until the first step, and five steps of 0.84 s followed. They
start small, and one crosses the empty interval between the priorities of one viewer and of two. The duration below is
that of the first period with a mean wait over 100 ms.

| Variant | Seconds, each run | Remark |
| --- | --- | --- |
| Before | 3.8 once; 5.2 to 5.8 in eight runs | |
| Steps every 500 ms | 4.3, 4.4, 4.6 | Restoring was faster too, and the overload returned in each run. |
| And no empty interval | 4.1, 4.1 | It shed larger audiences than it had to. |
| Steps every 500 ms, the first shedding 25% instead of 15% | 3.0, 3.8, 3.8 | Chosen, with restoring left at 750 ms. |

Over the whole run the gain disappears in the noise: 0.78, 0.86 and 0.83 on time, against 0.82, 0.84 and 0.90 side by
side, with 64,000 expired viewer-frames on average in both. The larger steps shed more, and the underestimated load
still restores too many streams.

## Frames neither delivered nor reported

Collapsed runs had such frames. We had guessed at viewers who left a silent stream. All 452 cases of one
`herd` run were instead before the viewer's first frame: the watch took seconds, and the edge then started
the viewer at a keyframe as if it had just joined. A late join is now a gap, and the next collapsed run had no case.

One kind remains. If the overload cuts off the ingest node and the publisher reconnects elsewhere, the
viewer learns nothing of the old session's last frames, since no reachable node knows their number.

## Starvation before these changes

With a load average of 50 to 68 on 32 cores, 5 of 7
`transit-failure` runs lost no frame, one lost 5 viewer-frames and one broke a promise (0.987 decodable).
Of 7 `long-haul` runs, 4 met the targets; the others had 0.9992 with an overhead of 0.196, 0.988, and 0.938.
Of 4 `gray-failures` runs, 3 were at least 0.99997 on time and one was 0.991.
