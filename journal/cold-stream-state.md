# Frames without cache misses

## Problem

In the trunk's failure (24,000 streams of 750-byte frames, 51,000 viewers, 24 relays), the code between a client's socket and the backbone took 37 of 0.4.0's 140 CPU seconds.
Its profile consisted of single loads. `GroupOfPictures::append_frame` alone had 4%, nearly all of it in two instructions that read the epoch of the previous frame.
[The earlier prefetches](small-frame-cost.md) predate the cached groups, and covered neither a publisher's channel nor the write.
The RTMP long tail had also fallen below 0.3.1.

**Limit.** A miss that nothing overlaps costs about 170 ns on the test machine, and a prefetched line about 7 ns. So one miss per frame is 1 s of this run, and ten lines fewer
are 0.4 s. We therefore removed dependent misses, and left the layout of the structures alone. A frame visits about 25 lines at its ingest node, 55 at each egress node and 45 for each viewer,
by a rough count. For 6.3, 5.6 and 9.9 million of these that is 6 s, before any computation.

## Changes

The figures are CPU seconds of the functions concerned, 0.4.0 and then this version, from one profile of each at full size. They include the new prefetches, whose share is approximate. The changes
landed together, so no row was measured by itself.

| Change | Before | After |
| --- | --- | --- |
| A group of pictures keeps its epoch and first sequence number, so appending reads no frame. Its tables are prefetched. | 8.7 | 1.8 |
| The ingest history and the fan-out's frames are one class, `RecentFrames`, which releases in batches: at a keyframe, where the group has just loaded the same frames, and one deadline later. | 2.9 | 2.0 |
| A write loads its subscriptions, streams, entries, frames and payloads in stages. A shared connection remembers the addresses of its ready subscriptions, because a linked list yields them one miss at a time. | 5.3 | 2.4 |
| A shared connection peeks at the next 32 headers, and loads their publishers. | 3.3 | 1.1 |
| Payloads up to 1 KiB are copied into the write's buffer, in place of two I/O vectors (the kernel's copy only) | 2.4 | 0.9 |

Smaller ones, each about 1% or less:

- `DeadlineTable` replaces the B-tree timers of `MediaIngest` and `StreamTable`, which were renewed every two to four frames. A frame stores one word. A scan finds a minimum that lies 100 ms or more ahead, so scans are rare.
  Otherwise they are spaced by 0.1 us per stream, which can delay a watermark or an `overdue` report by 1 ms at 10,000 streams.
- Framing headers are inline, and a TCP viewer needs no `MessageBody`. A frame for the node's own viewers needs no closure.
- Sent fragments have their own slabs. They were interleaved with frames, so a group of pictures kept them for 2 s.
- SHA-256 is looked up once, and not for each name.
- The registrars read the wall clock every 10 ms. In the testbed each reading opens the file of the clock's offset, and they did so in every iteration. This gains nothing in a deployment.

## Results

The machine was compiling throughout. "This version" includes the link and session changes that had landed by then; the table under "What stands in the way" separates them.

| Workload, relay CPU in s | 0.4.0 | This version |
| --- | --- | --- |
| Full size on 12 cores, alternately; seeds 1, 2, 3, and 1 under the profiler | 141, 141, 135, 140 | 126, 121, 128, 114 |
| Its decodable share, in % | 92.2, 96.3, 95.6, 97.5 | 94.0, 94.6, 93.6, 99.7 |
| A third of the clients on four relays without the failure, simultaneously; three seeds | 47.4, 48.6, 47.9 | 38.9, 39.5, 39.7 |

The percentiles of latency and joins were up to 7% shorter in the last row. The RTMP long tail, in viewers per core, with all versions at once on the same cores:

| Version | Relative to 0.3.1 in the same round |
| --- | --- |
| 0.4.0 | 0.92 to 0.95, in six rounds |
| With the above, but without the staged write for single viewers and with copies up to 128 bytes; slabs for RTMP messages up to 4,000 bytes | 0.94 to 0.97, in six |
| And those two; the outage check reuses the samples of the writes | 0.98 to 1.00 |
| And no closure; releases after 256 KiB instead of 32 | 1.02 to 1.03: 3,243, 3,343 and 3,361 against 3,150, 3,288 and 3,306 |

One stream with 2,000 RTMP or native viewers and the UDP long tail gained 1 to 6% (two rounds). Alternating runs of the long tail differed by 10 to 20% and showed nothing; simultaneous ones agree within 3%.

**Costs.** A small RTMP frame keeps its slab of 16 KiB allocated, as a native one does. An expired frame is released up to 2 s later, unless its group holds it anyway.
The long tail takes 172 KB per viewer, against 166 in 0.4.0 and 69 in 0.3.1: its 200 groups of 2 s are 146 MB, which [joins](group-of-pictures.md) need.

## What failed

- **A write delay of 30 ms instead of 15** saved 1 to 2% and added 7 ms at the median. Rejected.
- **Releasing only at keyframes** keeps the end of a group for the whole next one, and with it every slab for a quarter longer. Hence the second release.
- **Encoding a frame's prefix for each viewer** removed the allocation too, but by the profile takes about 50 ns for each viewer of a large audience.
- We suspected that `HeapReserve` faults in the same memory repeatedly. A trace of the page faults showed no repetition.

## What stands in the way

The target was half of 0.4.0, so 70 s. By symbol, in the last pair of runs:

| CPU seconds | 0.4.0 | This version |
| --- | --- | --- |
| Frames: ingest, egress and edge | 37.4 | 20.6 |
| Kernel: TCP about two fifths, UDP a quarter | 32.6 | 30.0 |
| Kernel: zeroing new huge pages, mostly in the ramps | 8.9 | 5.6 |
| Links and forwarder | 19.2 | 18.9 |
| Sessions, directory and catalog | 13.7 | 12.7 |
| Allocator; copies and cipher | 6.3; 5.3 | 6.0; 5.5 |
| Other | 15.4 | 13.5 |

With frames at no cost, 92 s would remain. No function of the first row exceeds 0.9 s now. Merging its tables, three at each side, would save their prefetched lines, by our estimate 2 s.
