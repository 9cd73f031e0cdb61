# Heap growth under churn

In `make soak`, anonymous resident memory grew by 1.1 to 2.8 MiB from the second quarter to the last,
and by 2.4 MiB on the relay without a registrar ([audit.md](audit.md#memory)).

## Live allocations

One hour on `d747c2c`, with 19,082 streams. Two of the six relays ran under heaptrack, with glibc's
allocator. We replayed each trace and averaged the live bytes of every call stack over each quarter.

| KiB in the second and the last quarter | Without a registrar | With one | Bound |
| --- | --- | --- | --- |
| All | 11,720; 12,254 | 11,845; 12,455 | |
| `PacketAssembler`'s duplicate window | 258; 619 | 248; 512 | 512 KiB per channel, after 2.1 million symbols: hours in this workload |
| The registrar's entries and names | | 192; 442 | 20 million names; exclusivity needs each name's epoch |
| The open log file's summary | 523; 575 | 529; 592 | Fixed. It rose to 1 MiB in each file's 12 to 16 minutes; the smallest segments would give 17 MB. |

No other call stack grew by more than 20 KiB, except the packet slabs, which vary between 1.2 and 1.4 MiB
without a trend. These stopped growing earlier:

| Allocation | Largest size | Reached after |
| --- | --- | --- |
| The workers' TLS plaintext and ciphertext buffers | 512 KiB per worker | 15 minutes |
| `ReportWriter`'s window | 16 KiB per channel | 8 minutes |
| `HomeLoadMeter`'s arrival log, now kept only for the testbed | 256 KiB | 20 minutes, then freed |

`SequenceWindow` needs half of what it finally allocates: its last `resize` adds one byte, and the vector
doubles. That was read from the code, matches `ReportWriter`'s size, and is not fixed.

## The summary

| Option | Result |
| --- | --- |
| Start a new log file after fewer records | Not built: it keeps the cycle, and multiplies the files |
| Append one checksummed block per group of records | Not built: after a rollback, the old reader would take the first block for the whole file |
| Append the entries 16 KiB at a time, and write the header last | Chosen. The header's varint is padded, so the released binary reads it too, which we checked. |

## Resident memory

Live bytes explain only 0.5 to 0.6 MiB of the growth. `/proc/PID/smaps` of the relays with mimalloc
shows the larger part: the core thread's heap is in huge pages, and grows in steps of 2 MiB, from 18 MiB
to between 20 and 24. One step and 0.4 MiB would give the 2.4 MiB that started this. We infer, without a
trace, that a step follows when a doubled table fits no free range.

| Growth from the second quarter to the last, MiB | ams | ber | sea/0 | den | lim | sea/1, no registrar |
| --- | --- | --- | --- | --- | --- | --- |
| `d747c2c`, the run above | 2.9 | 3.4 | 0.8 | 2.5 | | |
| Both fixes; 19,445 streams in 41 minutes | 2.1 | 0.6 | 0.4 | 2.4 | 0.0 | 0.3 |

These are single runs at different churn rates, and one step more or less decides each figure, so they
do not show a gain. In the second run, four relays took 10 steps: 7 in the first 13 minutes, and the last
in minute 39. No run was long enough to show that the steps end. Huge pages stay on for their
[gain in speed](small-frame-cost.md).

## With the catalog

Later the soak test failed by up to 15 MiB, and we inferred state for each finished stream. We traced it by replacing mimalloc with a stub that calls jemalloc, whose sampling profiler
costs nothing noticeable, and compared dumps by call stack. The relay is a registrar of every cell.

| KiB per minute, from minute 5 to 15 | Before | After |
| --- | --- | --- |
| RocksDB's block cache, up to 64 MiB | 520 | None |
| The registrar's entries | 130 | 55 |
| All live allocations, minutes 5 to 14 | 850 | 60; -340 at another relay, whose memtable was flushed |

**The block cache** only copied uncompressed blocks out of the page cache, so it is gone. `catalog_benchmark /var/tmp 4000 10 900` then took 186 to 188 µs per commit instead of 193 to 197, and 93 to 96 MB instead of 171 to 175, in three
alternating runs. An open file now keeps its index and filter; we did not measure a catalog of more than the 64 open files.

**An entry** took 352 bytes, and stays until the table is nearly full. Deleting entries by age would void tickets, and reading them from the disk would make every request asynchronous. They are now packed between two iterations, in about 150 bytes.
With 20,000 streams, `cell_benchmark` gave a registrar 0.98 and 1.11 CPU seconds for the claims instead of 1.14 and 1.23, and 0.87 to 1.05 for the takeovers instead of 0.70 to 0.91.

**`make soak` still fails.** With both changes and 19,004 streams, the six relays grew by 2.3, 4.2, 4.3, **6.2, 7.8 and 8.8** MiB, against bounds of 4.7 to 5.4; in a second run by 3.6, 4.7, 5.3, **5.9, 7.4 and 9.2**. About 15 MiB are live, and 57 to 72 resident. Each thread has its own
segment, and those of the control, storage and RocksDB threads each rose by 1 to 4 MiB; the compaction thread's appears only with its first compaction. We infer that mimalloc keeps every page that a busy segment has ever touched: in its source, each reuse
postpones its decommit by the 2.5 s that [save CPU time](phone-cost.md). We did not try another delay or allocator, nor trace the live bytes beyond minute 15.

Both runs also failed the bound on idle descriptors, with 3 to 5 more on four relays. Those are the catalog's table files, which stay open, so the check now omits one descriptor for each that exists. No full hour has run with that check.

## Three allocators side by side

One run of 40 minutes with 12,739 streams gave two relays jemalloc with its sampling profiler, and one mimalloc without huge pages. Other tests shared its three cores, so its bursts were larger than those of `make soak`.

| MiB in the second and the last quarter | Resident | Live |
| --- | --- | --- |
| mimalloc, three relays | 64.4 to 70.7; 51.4 to 56.6; 61.3 to 68.2 | |
| mimalloc without huge pages | 61.0 to 69.6 | |
| jemalloc, two relays | 44.2 to 51.3; 47.1 to 53.9 | About 15 to 19, in minute 30 |

**All six failed the bound, so neither the huge pages nor mimalloc is the cause.** Of the largest growing call stacks in the first 33 minutes, two rose steadily, both with each new name:

| Allocation | KiB per minute | Limit |
| --- | --- | --- |
| The registrar's packed entries | 13 and 44 | 20 million names |
| `TrimPointCache`, which holds each name three times | 30 | 65,536 names |

That is 0.9 to 1.5 MiB of the 7. The memtable, the packets and the transfers in progress each varied by 1.5 to 4 MiB without a clear trend. The workers' TLS buffers and the queues between threads keep their largest size, in steps of about 100 KiB.
We infer that the rest is each thread's high-water mark, which small blocks of a long lifetime keep from being returned: 65 s after the last client, jemalloc had given back 5 to 10 MiB, mimalloc without huge pages 11, and with them at most 2.5.
So we found no leak, but the bound is still broken. Without huge pages the memory would return when idle, but not under churn, and the control thread would be [5 to 12% slower](herd-control.md).

## Ninety minutes

One run of 90 minutes with 28,721 streams, on three cores of a busy machine, did not show the end of the growth either.

| Median of each quarter, MiB | First | Second | Third | Last |
| --- | --- | --- | --- | --- |
| The five registrars | 52 to 61 | 60 to 66 | 63 to 70 | 66 to 74 |
| The relay without a registrar | 48.3 | 51.7 | 54.0 | 54.3 |

The relay without a registrar kept the bound, and levelled off. The others grew by 6.5 to 9.8 MiB in the second half, in which about 14,000 names were added.

## Returning free memory sooner

One run of an hour, on three cores of a busy machine, gave four of the six relays other settings of mimalloc, all without huge pages.

| Setting | MiB in the second and the last quarter | The bound |
| --- | --- | --- |
| The defaults, with and without a registrar | 59.9 to 64.8; 49.7 to 53.8 | Kept, by 0.1 and 0.4 MiB |
| No other change | 57.9 to 64.2 | Broken |
| Free pages are reset | 56.3 to 61.9 | Broken |
| Decommit after 25 ms | 50.2 to 54.8 | Broken |
| Decommit at once | 40.4 to 43.1 | Kept |

The settings change the level, by up to a third, but all grew by 7 to 11%. Decommitting at once was not chosen: it brings back [the page faults of every segment](phone-cost.md), and one relay does not show that it ends the growth.
