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

Encrypting straight from the packet into the datagram was rejected on paper: it saves one copy within the
cache, about 1% of the time per datagram, and needs the slower incremental GCM interface.

## Where the time goes

The guess was that the machine's load explained the miss of 4.5 Gbit/s. It did not: with a load average
under 10 the figure was still 2.47 (2.23-2.51), and SRT's 0.41. Samples of the transit relay on veth then:

| Part | Share |
| --- | --- |
| Kernel: copies, segmentation, veth, merging at the receiver | 53% |
| AES-GCM, both directions | 11% |
| Copies into and out of packet buffers | 7% |
| Everything else, largely cache misses on packets that await their acknowledgement | 29% |

The kernel and the cipher are the roofline: about 3.9 Gbit/s. AES-GCM took about 270 ns per datagram here,
against 70-150 ns in the design study, so this VM was slower than the one that set the target. The rest
needs a different design, such as decrypting into a ring from which packets are sent without a buffer of
their own; it was not built. A packet must stay in memory for a round trip in any case.

At 700 streams on the quiet machine, the first version collapsed in three runs of three (0.18-0.67 Gbit/s
per core, up to 93% of the frames lost), and the current one lost nothing (2.29-2.57).

## Measuring on a shared machine

Real-time priority (`chrt -r`) was tried to shield the runs from compilers. It was worse: SRT fell from
99.5% to 91.6% on time at 0.5% loss and the harness reported saturation, probably because the kernel
throttles real-time tasks for 50 ms in each second.
