# The cost of recording

## Problem

`recording.toml` took 25% more CPU time in 0.4.0 than in 0.3.1, and its `ack_ms_p99` was 3 to 29 s.

## Method

The runs below have one node for each of its two sites and 220 to 275 streams, which is about the scenario's load per node. The compared versions ran at the same time, on the same cores and the same disk of a busy 32-core EPYC VM.

## Profile

The whole difference was the catalog: its two threads were 21% of the samples, where the metadata thread of 0.3.1 had 1%. With two sites, the ingest node [commits each position](committed-positions.md) before
the acknowledgement. So a segment took 11 transactions, up to 7 syncs and up to 6 round trips, and almost every transaction had a commit and three wake-ups of its own.

## Why acknowledgements were late

| Cause | Evidence | Now |
| --- | --- | --- |
| The first segment of a broadcast needs a listing, and a node ran 16 at a time. | A listing took 0.5 s over the 84 ms round trip, so 110 streams queued for 3 s. In virtual time, 200 streams took over six times as long as one. | The limit is on the size of the records: 512 short ones, or 16 long ones. |
| The disk | In one series the VM's disk was slower than the 500 MB/s that three runs wrote. The p99 was 7.5 s for 0.3.1, 15.7 s for 0.4.0 and 10.4 s for this version, and under 3 s for all in the next minute. | A physical limit: the scenario writes 820 MB/s to one disk, and the backlog is the excess times the duration. |

On a disk that keeps up, the p99 is the first segment of a broadcast: 1.1 s, of which its read, its listing and the check of the order take 0.7 s. The position of a later segment takes 0.2 to 0.5 s; 0.3.1 committed none.

## Changes

| Change | Own gain | Cost |
| --- | --- | --- |
| A busy catalog commits new segments every 50 ms. The first 9 commits, any other change, and a group of 32 do not wait. | The sync thread from 0.155 cores to 0.030, and the transaction thread from 0.147 to 0.085, with the longer storage interval below | Up to 50 ms for each commit of an acknowledgement: one, or four with two sites. There, a listing's or a trim's commit of positions waits likewise. |
| With two sites, the ingest node proposes on the order that it committed last, and the proposer says whether both members have the result. | Two round trips and four transactions fewer. The transaction thread from about 0.085 cores to 0.071, in separate runs. | One order in memory for each stream. An outdated one costs a further proposal. |

The shortcut applies only if the entry is the last of its broadcast: a later one may have waited for it, and only a read finds that.

Together, with other work on the frame path, in three runs of 18 s with 220 streams:

| Version | Relay CPU, s | `ack_ms_p99` |
| --- | --- | --- |
| 0.3.1 | 10.4, 9.6, 9.8 | 363, 2,134, 368 |
| 0.4.0 | 14.7, 13.5, 13.5 | 2,966, 4,976, 3,474 |
| This version | 11.9, 11.1, 11.3 | 1,111, 2,831, 1,133 |

So it takes 15% more than 0.3.1, where 0.4.0 took 40% more.

## What did not help

| Attempt | Result |
| --- | --- |
| The same changes at the load of `phones.toml` | Within the noise at half its size, where a member commits under 20 times per second. A wake-up there costs 160 us with cold caches, and no function has 1% of the samples. |
| A busy storage thread runs every 8 ms, not every 1 ms | Built and reverted. It had a third of the wake-ups, and the total was 2 to 12% above 0.3.1 instead of 15%. But a sequence of replay requests is a sustained load too, and each listing with its fetches took about 90 ms longer: a test that replays 300 streams took 71 s instead of 43. |
| Delaying every commit | Not built: recovery, repair and deletions are chains of commits, and would slow down by the interval. |

## What remains

The catalog's threads still take about 0.08 cores more than the metadata thread did. That is the price of committed positions with two sites: three further merges and a prepare phase for each segment.
A sole proposer could keep its ballot and skip the prepare phase, a cache of recent values could replace most reads of the memtable, and new segments could share the syncs of the segment log. None was built.

The spool still writes a file for each held stream every 500 ms, so an edge with 1,500 publishers writes 3,000 per second during an outage, and needs a free core for that.
Held frames would have to go to the shared journal, which changes its format.
