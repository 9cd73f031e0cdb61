# Writing segments at the disk's rate

## Problem

Recording should reach 70% of the disk's `O_DIRECT` rate, with a sync before each acknowledgement,
and must not delay live frames.

## Design

| Option | Why not |
| --- | --- |
| A file per segment | A directory sync and an inode for every 750 KB. |
| Segments in LMDB | Copy-on-write pages, and large values in the way of the registrar's syncs. |
| Buffered appends | Writeback stalls a sync for seconds. |
| **An append-only log with `O_DIRECT`, one sync for all that queued up** | Chosen. Retention punches holes, so nothing is ever compacted. |

Scanning every record header made start-up proportional to the segments stored, so a complete file
gets a summary, and only the newest file, the one that power loss can tear, is verified in full.

## Overlapping the copy

`O_DIRECT` needs aligned memory, so each segment is copied into an 8 MiB buffer. One thread copied
and wrote in turn. Now one buffer is written while the other is filled; a small group is still written
directly, without a second thread.

`recording_benchmark`, old and new in turn, ten runs each, on a disk that other work was using:

| | Segment log, MB/s: median (range) | Share of plain `O_DIRECT`: median (range) |
| --- | --- | --- |
| One buffer | 765 (554 to 962) | 0.73 (0.54 to 1.04) |
| **Two buffers** | 893 (746 to 1,140) | 0.77 (0.62 to 1.27) |

The rate gained 17%, the ratio less, because the reference varied between 756 and 1,512 MB/s in the
same minutes. What remains is the first buffer of each group, whose copy overlaps nothing, and a new
file with a directory sync every 256 MiB. Building segments in aligned memory would remove the copy,
but would tie the transfer code to the log's layout.

## Huge pages

On the idle machine the log stayed near 1,000 MB/s while the reference varied up to 2,232. We guessed at
queue depth and at appends that extend the file. A plain writer on a busy machine, three runs each, in MB/s:

| | 4 KiB pages | Huge pages |
| --- | --- | --- |
| Appends | 1,187-1,227 | 1,780-2,460 |
| After `fallocate` | 953-1,307 | 1,738-1,996 |
| After `fallocate`, four threads | 888-1,251 | 2,067-2,489 |

Both guesses were wrong. A request of this disk holds 254 memory ranges, so scattered pages limit it to
1 MiB. The log's buffers are now huge pages, and so is the reference's, which raised the bar as well.

| Change, on the busy machine | Log, MB/s: median | Share of the reference |
| --- | --- | --- |
| Before | 683 | 0.66 |
| Huge pages in both | 1,128 | 0.67 |
| Files share the buffers, instead of faulting in 16 MiB each | 1,348 | 0.60 |
| Four buffers of 4 MiB, three writes in flight | 1,444 | 0.65 |

The last two steps are near the noise. On an idle machine, old and new in turn, 15 samples each: 1,233
(1,090-1,673) against 2,192 (1,918-3,080) MB/s, and a share of 0.68 (0.51-0.80) against 0.78 (0.63-0.96).

## Live video beside it

With 1,100 streams the live p99 rose from 46 to 53-66 ms, frames were lost, and `ack_ms_p99` was 11 s. We
blamed the disk and the emulator. In fact every loss was in the run's last second: all publishers stop
together, and the core thread encoded and sent hundreds of segments in one iteration. Encoders with aligned
keyframes would do the same every 2 s.

A quarter of the scenario (275 streams, two relays) on the busy machine, one run each; 50 ms without recording:

| Change | Live p99, ms | Frames lost | `ack_ms_p99` |
| --- | --- | --- | --- |
| Before (another run: 358 ms, 0.5% lost) | 78 | 38 | 11,403 |
| `std::ranges::copy` of chunks, a byte loop in g++ 12 and 8% of the core thread, becomes `memmove` | 76 | 60 | 11,222 |
| Chunks are paced over 40 ms | 75 | 31 | 8,927 |
| Encoding is paced at 400 MB/s | 72 | 0 | 793 |

Timing each iteration of the core thread explained the rest on that machine: preemption, and 8 to 10 ms for
each first touch of a huge page while the heap grows, because the VM's host backs memory lazily.

At full size on an idle machine, old and new in turn, three runs each:

| | Live p99 without, with recording (ms) | `on_time_ratio` | `ack_ms_p99` |
| --- | --- | --- | --- |
| Before | 46.0-46.7, 52.1-54.4 | 0.9988-1 | 608-12,045 |
| After | 47.2-47.3, 49.8-50.9 | 1 | 1,373-1,850 |

Most of the remaining 2 to 3 ms is the batch interval, which grows with the core thread's load: a quarter of the
interval gave 47.8-48.1 ms for 20% more CPU, so the default stays. One of three later runs still lost 14
viewer-frames at the common stop; that was not traced.
