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
