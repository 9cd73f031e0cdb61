# The cost of a phone

## Problem

Nearly all bytes go to viewers on encrypted UDP, with a connection each. The published figures were for shared TCP connections.

## Roofline

`benchmarks/minimal_edge.cpp` does only the AES-GCM work, one segmented send and one feedback for each burst. On loopback it costs about 12 us per
burst, whatever its size, and 150 us per viewer and second for the bytes: the cipher, and the kernel's zeroing and copying of pages. So the number of bursts
decides first. At 20 per second, even a session without any code of its own misses 80% of the roofline with 10.

## Baseline

Microseconds of the relay per viewer and second, on a shared VM whose host took 15 to 20% of its time. Single runs.

| Workload | 0.3.1 | Before this work | Kernel / cipher / session code |
| --- | --- | --- | --- |
| Roofline with 10 and 20 bursts | | 355, 480 | |
| The same on veth | | 578, 732 | |
| One stream | 859 | 860 | 47% / 9% / 44% |
| One stream on veth | | 1,325 | |
| One stream, 1% loss | | 940 | |
| WebTransport | | 2,037 | 31% / 14% / 26%, and 28% ngtcp2 |

A relay with 283 phones, 20 recorded broadcasts and 100 streams from the backbone took 0.92 to 0.99 cores: the workers 0.67, the control thread 0.18 and
storage 0.12. Its workers were too idle to coalesce, so each audio and video frame was a send. A fixed write delay of 100 ms saved only 26%, because
the keepalive of 50 ms took the frames along.

Of a native viewer's 73 KB, the TLS session holds 10 and ngtcp2 23, although the media bypasses both.

## What coalescing costs a phone

`last_mile_simulation 10 "" DELAY_MS` with the write scheduler's rule; percent decodable.

| Link, backbone | 0 ms | 33 ms | 50 ms | 100 ms |
| --- | --- | --- | --- | --- |
| `wifi` and `4g`, any | 100 | 100 | 100 | 100 |
| `4g` with stalls of 200 ms, 40 ms | 100 | 100 | 99.7 | 96.6 |
| `4g` at 4.2 Mbit/s, 185 ms | 98.3 | 75.6 | 81.9 | 81.9 |

The rule reserved one round trip for the transmission of a keyframe, where that link needs 200 ms.
