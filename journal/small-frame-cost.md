# The cost of small frames

## Problem

With 24,000 streams of 750-byte frames, a core thread spent over 4 us on a packet, and encryption was 7% of
that. The profile consisted of single load instructions: the allocator's free lists (15%), the lookups
of a stream's state (15%) and the link queue. A stream's state leaves the cache between two of its frames, and
a frame's memory is freed by another thread, 475 ms after its allocation. Workers and the load generator
spent half their time in the kernel, on a system call and a wake-up for each frame or two.

## Measurement

8,000 such streams cross three sites (2, 1 and 2 nodes) to 16,000 viewers. The machine was busy, so three
versions ran at the same time, in two rounds. The figures are cores in the steady state.

| Round | Version | Core threads | Workers | Load generator |
| --- | --- | --- | --- | --- |
| 1 | Before | 1.62 | 1.83 | 1.76 |
| 1 | Prefetching for groups of 32 frames, and of the allocator's next free block | 1.35 | 1.84 | 1.74 |
| 1 | Everything that was kept | 1.14 | 1.03 | 1.26 |
| 2 | Prefetching; workers run every 3 ms at high frame rates; the load generator batches | 1.37 | 1.25 | 1.18 |
| 2 | And prefetching before a multiplexed write | 1.40 | 1.22 | 1.30 |
| 2 | And slabs for frames and packets | 1.18 | 1.10 | 1.32 |

## Choices

- **Prefetching** gained 17% on the core threads and nothing on the workers, which then woke for one or two
  frames at a time. More stages before the write gained nothing either, and were removed.
- **Worker batches.** The adaptive write delay holds a worker between 30 and 50% of a core, whatever its real
  work. A lower threshold would delay the viewers of lightly loaded edges, so the frame rate decides instead: from
  8,000 frames per second the delay is at least 15 ms. That saved a third of the workers' time. The rate alone raised
  the clean-link median of 500 video streams from 5 to 20 ms, so the rule also needs 1,000 streams.
- **Slabs** gained 16% on the core threads. mimalloc walks the list of blocks that other threads freed, one cache miss
  each; that and the free list were 18% of an egress node's core thread, and are now 6%. The price is that one
  live frame keeps its slab allocated.
- **Huge pages** needed an environment variable, so a relay started by hand lacked them. mimalloc maps its first
  segment before `main`, so the option is set from `.preinit_array`.
- **The load generator** sends the frames of one connection together, up to a fifth of a frame interval late. That
  also saves the ingest workers reads, which separate devices would not. It applies only from 200 publishers per thread.
