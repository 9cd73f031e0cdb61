# The cost of transit

## Method

`benchmarks/compare_transit.py` puts a real relay between two others, behind a veth pair that segments in
software, and divides the verified media bits by its CPU time. All figures below come from a machine with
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

Encrypting straight from the packet into the datagram was rejected on paper: it saves one copy within the
cache, about 1% of the time per datagram, and needs the slower incremental GCM interface.

## Where the time goes

Samples of the transit relay on veth:

| Part | Share |
| --- | --- |
| Kernel: copies, segmentation, veth, merging at the receiver | 49% |
| AES-GCM, both directions | 10% |
| Copies into and out of packet buffers | 8% |
| Everything else, largely cache misses on packets that await their acknowledgement | 33% |

The kernel and the cipher are the roofline, so a relay without any bookkeeping would be at most 1.7 times
as fast. A packet must stay in memory for a round trip, which on a real link is far larger than any cache.

## Measuring on a shared machine

Real-time priority (`chrt -r`) was tried to shield the runs from compilers. It was worse: SRT fell from
99.5% to 91.6% on time at 0.5% loss and the harness reported saturation, probably because the kernel
throttles real-time tasks for 50 ms in each second.
