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

On the idle machine the log ran at 920 to 1,050 MB/s while the reference rose as high as 2,232, for
a median share of 0.71 (0.44 to 0.90). The log's rate hardly moved with the disk's, so something other
than the disk limits it near 1 GB/s; that was not profiled.

## Live video beside it

| `recording.toml` | Live p99 off, on (ms) | `ack_ms_p99` |
| --- | --- | --- |
| A quarter: 275 streams, two relays, busy machine; one run | 52, 68 | 463 |
| 1,100 streams, eight relays, busy machine | 49; 320 and 288 | 9,200 and 9,800 |
| The same, idle machine | 47 and 46; 66 and 53 | 11,100 and 11,200 |

The target of an unchanged p99 is missed. At full size the emulator was saturated too, and the
acknowledgement delay suggests that eight logs on one disk did not sustain 820 MB/s. A chunk that is
unanswered after about 1 s is sent again, so a slow disk also adds link traffic. The next step is a
run without the emulator, and a receipt for the last chunk before its sync.
