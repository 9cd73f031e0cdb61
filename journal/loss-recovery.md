# Loss recovery on one hop

## Problem

One lost frame ruins up to 2 s of video, and a frame is about nine datagrams. On `long-haul` (20, 125 and
30 ms; 5% loss on the long hop) the deadline leaves time for one retransmission, with 30 ms to spare.
Retransmission alone is 97.5% on time there and only 49% decodable.

## The four modes

`link_recovery` runs real channels over the emulator's link model in virtual time, 20 s per run. Each
cell is decodable % / overhead % on the longest hop, with the range of seeds 1 to 3.

| Path in ms, loss, streams | ARQ | Duplicates | FEC | Hybrid |
| --- | --- | --- | --- | --- |
| 20/125/30, 5%, 60 | 48.7-49.3 / 12 | 100 / 39 | 100 / 28 | 100 / 18 |
| 20/125/30, 5%, 1 | 53.5-60.9 / 18 | 100 / 53-64 | 100 / 96-142 | 100 / 39-45 |
| 20/125/90/40, 2%, 60 (no time for ARQ) | 2.6-2.9 / 8 | 62-65 / 360 | 100 / 18 | 100 / 18 |
| 40/60/75/35, 5% in bursts of 4 on all hops, 60 | 30-32 / 12 | 3.7-4.4 / 370 | 90-93 / 50 | 97.3-98.5 / 32 |
| 20/125/30, 5% in bursts of 20 ms, 60 | 81-94 / 13-18 | 70-89 / 71-149 | 32-38 / 13 | 90-91 / 18-27 |

Hybrid is chosen: it is the only mode that is never far from the best. Duplicates fail in rows 3 and 4
because the copies exceed the link's 850 Mbit/s. Row 4 was measured with a regression that is described
under "Mistakes"; after its fix FEC gave 98.7 (seed 1) and hybrid 98.2 and 99.9 (seeds 1 and 2).

## Cross-stream symbols

Packets are cut into symbols that fill every datagram, whatever the frame sizes. That keeps segmentation
batches whole, and lets a block hold about 200 sources of all streams. The first two rows show what that
is worth: parity for one stream costs 96-142%, and for 60 streams 28%.

## Light parity where the retransmission barely fits

The design protected only the last possible transmission. With 30 ms to spare, a scheduling delay of the
receiver makes that retransmission late. 150 streams, seed 1, decodable % / overhead %:

| Losses left to ARQ | No pause | Receiver pauses 50 ms each second | 100 ms |
| --- | --- | --- | --- |
| All (no light parity) | 100 / 13.5 | 81.6 / 18.0 | |
| 2% | 100 / 16.3 | 99.5 / 21.4 | 99.0 / 29.4 |
| 0.5% (chosen) | 100 / 17.3 | 100 / 22.5 | 99.4 / 30.3 |
| 0.1% | 100 / 18.5 | 100 / 23.4 | 100 / 31.5 |

It also cuts the p99 latency from 454 to 189 ms. 0.1% leaves no room under the overhead target of 19%.

## Bursts of 20 ms without a second path

150 streams, 5% loss, decodable % for seeds 1 and 2; each step adds to the one before, apart from the
two that were dropped.

| Change | Decodable | Overhead % |
| --- | --- | --- |
| Start | 80.3, 81.6 | 14 |
| Urgent datagrams time out during the burst, and do not wait for its end | 83.6, 93.8 | 22-30 |
| Dropped: one parity symbol per source, sent as late as the slack allows | 63.2, 81.1 | 68-84 |
| Dropped: two per source, spread over the slack | 44.9, 60.0 | 81-87 |
| No more parity than the expected losses if bursts outlast the block (chosen) | 99.4, 94.7 | 14-15 |

The guess was that long bursts need more parity, spread wider. It was wrong: the parity filled the link,
new media queued behind it and lost its time for a retransmission, and so got parity too. ARQ alone (98.6,
93.0) beat every variant with more parity. What remains is a retransmission that meets a second burst,
which only a [second path](local-repair.md) repairs.

## Few streams, or little loss

On separate machines 25 streams were 99.78 to 99.86% decodable, and 150 streams did worse at 0.5% loss than at
5%. Virtual time showed neither, until its nodes were paused at random (`--scheduling-delay-ms 20`). Both had
one cause: light parity was omitted where it cost over three symbols per loss, as in small blocks and at low
loss. Every loss then depended on a retransmission with 15 to 30 ms to spare.

Blocks now stay open for up to 80 ms and may cost 0.03 + 8 × loss per source. A block that closes too late for
a retransmission is sized to need none. These changes were measured together; decodable % / overhead %, mean
of 4 to 8 seeds:

| Streams, loss | Before | After |
| --- | --- | --- |
| 1, 5% | 87.9 / 44 | 99.96 / 54 |
| 5, 5% | 89.2 / 29 | 99.96 / 30 |
| 25, 5% | 99.86 / 21 | 99.98 / 24 |
| 150, 5% | 99.97 / 18.7 | 100 / 19.5 (18.1 without pauses) |
| 150, 0.5% | 98.9 / 8 | 100 / 10 |
| 1, 2%, no time for ARQ, no pauses | 100 / 95 | 100 / 57 |

The price in the last row is a p99 latency of 350 ms instead of 306.

## Interleaving for long bursts

A block of 200 consecutive symbols lasts 5 ms, so a burst of 20 ms takes it whole. Decodable % / overhead % of 25
streams at 5% loss, mean of 8 seeds, which differ by up to 15 points. The narrow link is as full as `long-haul`'s.

| Variant | 850 Mbit/s | 142 Mbit/s |
| --- | --- | --- |
| Before | 92.3 / 26 | 67.2 / 31 |
| ARQ alone | 90.1 / 15 | 90.1 / 15 |
| A second copy of the last retransmission, as late as possible | 96.0 / 23 | 84.5 / 21 |
| Four sources and one parity symbol, spread over the slack | 96.8 / 43 | 93.1 / 42 |
| The same with the second copy | 97.5 / 50 | 91.7 / 45 |
| Three sources and one parity symbol | 98.6 / 51 | 93.5 / 51 |
| The same, with block parity on retransmissions (chosen) | 97.6 / 52 | 92.1 / 51 |
| Two sources and one parity symbol | | 93.9 / 68 |

The chosen variant is the better one with 10 streams (98.2 against 97.1). The second copy is cheaper on an
idle link, but on a busy one it builds a queue that makes other retransmissions late; it is kept as
`experiments/delayed-retransmission-copy.patch`. Real relays with 150 streams, side by side, went from 77.4 to
97.7% and from 56.0 to 90.4% (seeds 2 and 3).

We expected a second long hop with the same bursts to help. It made 150 streams worse: 86.1 and 74.7%. One burst in
twenty outlasts the suspect timeout, and each suspicion replayed 300 ms of traffic and moved new packets behind that
backlog. Waiting 70 ms longer on such links gave 91.4 and 93.4%, and a third of the suspicions or fewer. Also
dropping copies that are late for every destination gave 95.1 and 66.9%; in the second run routing had
left a third of the streams on a path with no time for a retransmission, so the result is inconclusive and the
change was not kept. A later run gave 87.7% with the second hop and 92.7% without, so on busy links
it still does not help. A single stream gains: 99.6% against 96.9%.
[long-bursts.md](long-bursts.md) traces the cause.

## Twenty percent loss

Channels alone were 100% decodable, but whole relays shed streams (0.986 on time, simulated). A short queue took
the slack for a retransmission; parity for 1.5 times the loss then filled the link and kept the queue. On a link
that is over 70% full, parity is now sized without that factor, and the same run loses nothing.

## Noticing a rise in loss

`transit-failure` lost 407 viewer-frames when a link went from 0.2% to 30% loss. The estimate, an average
over 200 ms, should need about 300 ms to pass the 10% at which packets take a detour, and meanwhile
retransmissions got parity for a clean link. A CUSUM test on the distances between bursts now restarts
the estimate after about eight bursts. Together with the second path, the event loses no frame (three
simulator seeds and every real run). A fixed window of recent bursts was rejected on paper: at the same
false alarm rate it misses rises by less than a factor of 17.

## Co-host feeds

A low-delay feed asks for full parity on its first transmission. Two streams over hops of 97 and 84 ms
with 1.5% loss: p99 latency 404 -> 209 ms, overhead 15% -> 53%.

## An overhead of 2.7 that was none

`gray-failures` reported an `overhead_ratio` of 2.7 with seeds 1 and 3, and 0.10 with seed 2. The report divides the
busiest link's bytes by the media whose initial minimum-delay tree has that link. With those two seeds the busiest link
is `ruh`-`mad`, which is on few such trees (41 Mbit/s) but carries 151. It is the detour around most of the faults, and
routing prefers it from `bkk` to `mad`, where it is 1 ms slower but one hop shorter.

The channels' own counters, in a run that reported 2.57: `ruh`-`mad` sent 1.046 times the bytes offered to it (2.4%
parity, 0.1% retransmissions), and all links together 1.029 times. Nothing was changed.

## Mistakes

- The decoder finished a block when its symbol count *equaled* the number of sources. If every source
  arrived, the first parity symbol skipped that value, and the block held all its symbols for 400 ms. No
  frame was lost, so no test noticed; it showed as `ParityDecoder::add_symbol` and `malloc` at the top of
  every overload profile.
- To damp [overload](overload-feedback.md), parity was cut for 1 s after any suspicion. But bursts of 4 on
  the sparse reverse direction swallow 60 ms of reports about every 10 s, and FEC in row 4 fell from 98.5%
  to 93.4%. The cut now also needs a queue on the path.
- Light parity on every link with a round trip over 80 ms was meant to shrink what a dying site holds.
  Frames were lost in 5 of 48 simulated site failures with it, and in 4 of 32 without. Removed, wrongly: see
  [local-repair.md](local-repair.md#the-remaining-losses-at-a-site-failure).
