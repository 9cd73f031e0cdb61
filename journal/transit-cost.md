# The cost of transit

## Method

`benchmarks/compare_transit.py` puts a real relay between two others, behind a veth pair that segments in
software, and divides the verified media bits by its CPU time. Unless stated, the figures come from a machine with
a load average of 35 to 95, on which srt-live-transmit gave 0.43-0.46 Gbit/s per core instead of the 0.67
of the design study. Differences under 10% are within the noise.

## What the first run found

The first run lost 76% of its frames. The ingest relay was delayed for some tens of milliseconds, the 4 MiB
socket buffer overflowed, and the [reactions to that](overload-feedback.md) kept the relays overloaded. A
privileged relay now forces a 64 MiB buffer; the package raises the limit for an unprivileged one.

## Changes

| Change | Gbit/s per core | Verdict |
| --- | --- | --- |
| glibc -> mimalloc, at 1.2 Gbit/s | 2.33 (2.23-2.36) -> 2.33 (2.33-2.41) | Kept. No gain for transit, but `malloc` took 13% of an overloaded relay's samples, and `steady` on 12 cores went from 0.58-0.69 to 0.73-0.86 on time. |
| Prefetch a new packet's buffer, and the acknowledged packets before their release | 2.34 (2.18-2.40) -> 2.50 (1.87-2.52) | Kept. |
| Then receive and send batches of 128 KiB, in place of 512 and 256 | 2.53 (2.47-2.60) | Dropped: no gain, and more system calls where the kernel cannot merge datagrams. |
| Or a batch interval of 1 ms in place of 0.5 | 2.54 (2.46-2.66) | Dropped. It saves 8-10% of relay CPU on `steady`, but adds 4 ms to the median latency over three hops. `backbone.batch_interval_ms` sets it. |

## The first profile

The guess was that the machine's load explained the miss of 4.5 Gbit/s. It did not: with a load average
under 10 the figure was still 2.47 (2.23-2.51), and SRT's 0.41. Samples of the transit relay on veth then:

| Part | Share |
| --- | --- |
| Kernel: copies, segmentation, veth, merging at the receiver | 53% |
| AES-GCM, both directions | 11% |
| Copies into and out of packet buffers | 7% |
| Everything else, largely cache misses on packets that await their acknowledgement | 29% |

At 700 streams on the quiet machine, the first version collapsed in three runs of three (0.18-0.67 Gbit/s
per core, up to 93% of the frames lost), and the current one lost nothing (2.29-2.57).

## The roofline

The second guess was that this VM is slower than the one on which the design study measured 6.2-8.9 Gbit/s.
That was wrong too. Two processes that return trains to each other through the benchmark's veth pair reproduce
the study's figures. But that loop has no cipher and keeps its caches warm. `benchmarks/minimal_forwarder.cpp`
replaces the relay in the benchmark itself: the same traffic and the same sleep between batches, with no
acknowledgements, queues or routes.

| Forwarder on veth | Machine | Gbit/s per core |
| --- | --- | --- |
| Loop, trains of 16 (on loopback: 13-25) | busy | 5.2-7.6; 7.4-8.5 with both ends on one core |
| Loop, trains of 45 | busy | 6.0-9.3; 9.6-11.4 on one core |
| The same with connected sockets | busy | 7.0-8.2; 10.7-12.5 on one core |
| `minimal_forwarder` without the cipher, one run | busy | 4.1; 5.1 pinned to a core |
| With the cipher, a batch every 0.5 ms | quiet | 3.88 (3.51-3.93) |
| With the cipher, every 2 ms | quiet | 4.04 (3.90-4.06) |
| With the cipher and `MSG_ZEROCOPY`, one run | busy | 1.44, against 2.98 without |

So the target of 4.5 is above the roofline of this benchmark. Two suspects were cleared: trains already
hold 40 to 41 of at most 46 datagrams in both directions, and the cipher already runs `aes_gcm_*_vaes_avx512`.
`MSG_ZEROCOPY` loses because veth copies each segment into new pages; a real interface was not tried.
Connected sockets save a route lookup per train, and io_uring would save a system call per train; neither was
built into the relay.

## Designs for the relay's own share

Two runs of one binary differ by up to 20% on the busy machine. The profiles were therefore divided by the samples
in the kernel's segmentation and merging functions, whose work is the same in every design. That cost repeats
within about 5%. The rows are cumulative, one run each, with huge pages.

| Change | Cost | What the profile showed |
| --- | --- | --- |
| Before | 778 | |
| Send history in blocks of 32 datagrams, not 3 | 783 | The allocator 34 -> 24; nothing in total. |
| One full train per system call, in both directions | 688 | Decryption 69 -> 29, the kernel's copy at sending 20 -> 5. The cipher had not been slow: its input had left the L2 cache. Wall-clock runs had rejected nearly the same change, above. |
| Media packets in 64 KiB slabs, with no heap block of their own | 636 | The allocator 24 -> 12, releases 14 -> 6. |
| Prefetch the next symbol's bytes during encryption | 579 | Copies 60 -> 17. |
| `minimal_forwarder` | 437 | |

A packet keeps its slab allocated, so an egress node now also copies a frame of one fragment.

Two more designs were built on that. *Cut-through* (`experiments/cut-through-transit.patch`) transmits a channel's
queue as soon as it fills a train, while the socket is still being read. *In place*
(`experiments/in-place-transit.patch`) decrypts a packet's full middle datagrams into the slab and encrypts them
out of it, by borrowing the 13 bytes before them for the header. Nine runs each on a quiet machine, three at a time,
at commit b81dea2:

| Design | Gbit/s per core, 500 streams | 800 streams |
| --- | --- | --- |
| Before (3670fb9, without huge pages) | 2.75 (2.60-2.99) | 2.89 (1.45-2.98); one run lost 39% of its frames |
| Small batches, prefetching, huge pages, slabs up to 4 KiB | 2.84 (2.71-2.96) | |
| And slabs for all media: **the default** | 2.87 (2.79-3.04) | 3.10 (2.96-3.33) |
| Default, cut-through | 2.86 (2.72-3.09) | |
| Default, in place | 2.89 (2.82-3.17) | |
| Default, pinned to one core | 3.01 (2.75-3.32) | |
| `minimal_forwarder` | 3.58 (3.45-3.95) | |

The profiles promised a third more, and the quiet machine gave 4 to 7%, with overlapping ranges. There a batch
is 1.5 ms of traffic and mostly fits the cache anyway. The changes pay on a contended machine, where batches are
longer: slabs alone gave 2.09 (2.04-2.25) -> 2.44 (2.25-2.46) at a load average of 45.

Cut-through removes the same cache misses as the prefetch, but only on a channel that fills a train in one batch,
and it transmits outside `advance_time`. In place saves copies that are 2 to 3% of the time, and writes to
buffers that are otherwise immutable. Neither gain is measurable, so both were dropped. Doubling the batch interval gave
2.99 -> 3.23, for 3 ms more latency.

One at a time, commit 7f40a25 gave 3.13 (2.84-3.43) beside the forwarder's 4.12 (3.87-4.40). That machine was faster,
so only the ratio compares with the table.

The benchmark's delay column found a regression: an edge rule that coalesced from 8,000 frames per second had raised the
median from 5 to 20 ms in every row but the first. The rule now also [needs 1,000 streams](small-frame-cost.md).

## Latency on clean links

`long-haul` without loss and jitter had a median of up to 5.8 ms over its propagation delay with 150 streams. On a
quiet machine that did not reproduce: 4.1-4.4 ms before these changes and 4.0-4.1 after, alternately. A fixed write
delay of 0 changed nothing, and an emulator tick of 0.1 ms saved at most 0.4 ms. The batch interval therefore stayed.

## Measuring on a shared machine

Real-time priority (`chrt -r`) was tried to shield the runs from compilers. It was worse: SRT fell from
99.5% to 91.6% on time at 0.5% loss and the harness reported saturation, probably because the kernel
throttles real-time tasks for 50 ms in each second.
