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

## Steps

One stream, one worker, a fixed write delay of 98 ms, on the busy VM. Each row alternated with its predecessor, unless it has one value.

| Step | Viewers per core | Own gain | KB per viewer |
| --- | --- | --- | --- |
| Before | 1,060, 1,085 | | 79 |
| Writes every 100 ms, which the packets announce | 1,240, 1,285 | 1.18x | 80 |
| Congestion control per message; equal packets; small records; sealing out of place | 1,412 | about 1.12x | |
| QUIC ends with the handshake (measured with the row above) | | | 22 to 27 |
| Prefetches of the session and the payload; no stalled stores | 1,724, 1,792 against 1,577, 1,670 | 1.08x | |

**An interval, not a delay.** The write delay starts at a frame, so it also held the first frame after a join, a failover or a stall. A session's interval
starts at its last delivery. It follows the edge's number of viewers, because the old rule, by each worker's utilization, left four workers at a third of a core
each without any coalescing. It takes half of the slack, after the transmission of a keyframe at the session's rate; by the table above, that leaves the
4.2 Mbit/s link without a delay. The price is latency: the median of the relay with 283 phones rose from 86 to 113 ms, and its p99 from 239 to 247.

**The keepalive.** A client takes 65 ms of silence for a changed address. Raising that for all would slow every migration, so each packet announces whether
the next may take 100 ms. A lone keepalive never does, so the loss of one still opens no tunnel.

**Equal packets.** A symbol ended early if a message left it under 32 bytes, or if a short chunk had a shorter header. The kernel ends a segmented send at a
short packet, so a burst could take several sends. Those symbols are now padded with zeros, which every receiver already skipped.

**Per message, not per packet.** The pacer, the window and the deadline are evaluated once for the symbols that start in one message. Packets that have left
together and arrived together are two samples for the estimators, and a reported packet leaves the ring at once instead of being examined three times. On a radio link
few packets arrive together, so that part gains less there. With 60 seeds, `weak-4g` is as decodable as before: 99.8, 87.6 and 76.8% against 99.7, 88.1 and 76.9%.

**Memory.** The media never used QUIC, and resumed connections already had probes, path validation and a close without it. So with the ALPN name `zephyr/2` both ends
continue as a resumed connection once the handshake is complete. The client's check of the certificate asked whether its connection was QUIC, and would have
passed any edge that made it switch early; it now keeps the certificate's hash.

**Freed pages.** mimalloc returned a segment's buffer to the kernel after 25 ms, and the next segment faulted it in again. With a delay of 2.5 s the storage thread of the
light relay took 0.05 cores instead of 0.09, in one pair of runs.

After these steps, alternating runs on a quiet VM gave 1.34x of 0.3.1 for one stream, 1.36x for `phones.toml`, 1.43x for lightly loaded relays, and 1.1x for
WebTransport. The busy VM had suggested 1.6x for one stream, so cache misses, which most steps removed, weigh less on a quiet one. The median latency rose by 22 to 25 ms.
That state is "before" in the rest of this entry.

## Where the time of `phones.toml` goes

Cores of all five relays from second 11 to 18, with 4,000 viewers, about 15 Gbit/s and 120 recorded streams. Each thread's time is from the scheduler, and is divided by
the symbols of a `perf` profile. One run each, in succession, on a shared 32-core Intel Xeon VM (Emerald Rapids) under other load. The second precedes the lower inline threshold,
and includes the [catch-up](../docs/internals/joins.md), which keeps a group of pictures in each worker. Its load generator was late once.

| Part | Before | After | Limit | How the limit is counted |
| --- | --- | --- | --- | --- |
| Workers: AES-GCM | 0.35 | 0.32 | 0.83 for these three | `minimal_edge` on this VM: 165 us per viewer and second of 2.9 Mbit/s |
| Workers: the kernel zeroes, fills and frees pages | 0.32 | 0.31 | | |
| Workers: the kernel's sends, delivery, reads and wake-ups | 0.50 | 0.52 | | |
| Workers: per packet, with the copy from the frame | 0.33 | 0.25 | 0 | |
| Workers: per frame and viewer | 0.20 | 0.14 | 0 | |
| Workers: per frame and stream | 0.07 | 0.12 | 0 | |
| Workers: per write and feedback, and the rest | 0.67 | 0.56 | 0 | |
| Control thread: AES-GCM and Reed-Solomon | 0.17 | 0.12 | 0.13 for these three | 1.25 Gbit/s of hops, estimated, at the rate of `minimal_forwarder` |
| Control thread: kernel | 0.33 | 0.22 | | |
| Control thread: links, forwarding, fan-out | 0.82 | 0.61 | | |
| Recording and catalog | 0.45 | 0.39 | 0.03 | One copy and one checksum of 92 MB/s, estimated |
| **All** | **4.20** | **3.56** | **1.0** | |

The three viewer relays took 1.0 core each in the second run, and the two others 0.2 and 0.3, so there is no slow machine. No thread was 30% busy: they wait for the
next interval. A frame's latency was 117 ms at the median and 244 ms at p99 before, and 123 and 256 ms after.

The VM has no cycle counter, and the same run took 3.4 to 4.7 cores at different times. So the gains below are CPU time in runs of both variants **at the same time** on the same
cores, whose ratio repeats within about 3%. "Small" is `phones.toml` with two sites, 48 streams, 600 viewers and two workers.

## Second series of steps

| Step | Own gain |
| --- | --- |
| One message body per frame and worker; no heap object or reference per packet; write groups; prefetches of all that a write or feedback uses | One stream 1.07 to 1.09x in 5 pairs; five per stream 1.08 and 1.09x; workers of the small job 1.10x |
| One `sendmmsg` for several sessions; a feedback parser in registers; no prefetch of a payload that is cached | One stream 1.01 to 1.03x in 3 pairs. In `minimal_edge`, 16 viewers per call gain 3 to 20% over one. |
| The next write stands in for a session's timer | 1.03 and 0.99x, so within the noise. The timer's B-tree had 1.0% of the profile, and left it. |
| The backbone's parity with GFNI | From 2.9% of `phones.toml` to about 1.5%; the small job's total did not show it |
| The control thread keeps its interval of 2.5 ms while the workers have threads | On a viewer relay from 1,000 wake-ups per second to 370, and from 0.35 cores to 0.23. The small job gained 1.11 and 1.14x in 2 pairs with that interval, together with the storage interval below, for 1 ms of latency. |
| Inline workers from 800 frames per second, not 1,500 | Not measured by itself. A relay with 17 publishers and threads took 0.30 cores, and one with 28, inline, took 0.15. |
| WHEP: one packetization per frame and worker, eviction by frame, rings and prefetches | 1.15 to 1.17x in 3 pairs |
| WebTransport: the edge's AES-GCM under ngtcp2 | 1.09 to 1.11x in 4 pairs. An earlier comparison in succession had shown nothing. |

**A wrong guess: the state per packet is the cost.** We expected a sender with state per burst to remove most of our 38%. But the hottest instructions were single cache misses
of 200 to 300 ns each: the payload's reference count, which four workers shared, the key behind three pointers, the connection, and each queued message. A prefetched line costs 8 ns. The
records of a burst's packets are 24 consecutive lines, so per burst they would save about 1% and complicate every repair. They stayed per packet, without their references: a symbol is now a position in the
queue of messages, from which a repair writes it again.

**What viewers share.** A frame's prefix and payload are one object per worker, with a reference count that is not atomic, and the session no longer parses an `OutputBatch`. The chunk
headers hold each session's message index, so shared plaintext packets would need a new wire format, and would save only the copy of a cached frame: 1.5% of one stream's profile. A WHEP payload has no such field, and is shared.

**Write groups.** Each session had its own phase, so four viewers of a stream loaded its frames four times. Now a session joins the earlier pending write of its stream. The first design let any
session set that time, and one slow viewer would have shortened the interval of all.

**What it cost.** The notice for a partly sent frame now has a packet of its own. In `last_mile_simulation` with 10 seeds, no row's decodable share changed by more than 0.7 points, in either direction. The other runs include the catch-up:

| Before, after; one pair each | Result |
| --- | --- |
| `last-mile.toml` | 100% in five cells for both; 83 and 98% at `gru` behind `weak-4g` |
| `bad-uplink.toml` | 65.2 and 65.7% on the slow uplink; the other cells are equal |
| `edge-loss.toml` with 600 viewers: longest stall after a kill; after a hang, two seeds | 327 and 309 ms; 436 and 466 ms, 466 and 452 ms |
| Join p95 in those three | 255 to 271 and 259 to 275 ms |

**No WHEP regression.** It had measured 11% below 0.3.1. At the same time on the same cores, the two were within 2% in 5 pairs.

**An RTMP regression.** With five viewers per stream, this version has 0.94 to 0.95x of 0.3.1, before and after these steps. The node keeps each stream's group of pictures for fast starts:
70 KB more per viewer, and 3 points more for the control thread.

**No transit regression, but a costlier catalog.** `compare_transit.py` showed 11% less than 0.3.1. Its streams were recorded, and the transit relay is a replica of their
catalog. With 250 streams, the catalog's threads took 0.033 to 0.037 cores, where the metadata thread of 0.3.1 took 0.006: that is 0.12 ms more per recorded stream, second and replica.
Without recording, 3 simultaneous pairs gave 0.99, 1.06 and 1.00x, and the benchmark now runs so.

**Bursts of 20 ms on a long hop.** With 150 streams and phones, `compare_loss.py` gave 72 to 89% decodable against 80 to 90% for 0.3.1, and we suspected the write interval. With 50 streams, 2 simultaneous pairs gave
99.0 and 97.7% with the interval, and 95.9 and 95.5% without any write delay. On an overloaded VM, 3 more gave 85.9, 90.7 and 93.4% with a fixed 100 ms, and 86.1, 91.9 and 92.5% without. So the interval does not explain it, and the difference with 150 streams remains unexplained.

## What did not help

| Attempt | Result |
| --- | --- |
| Writing all sessions of a worker at four instants per interval, for warmer caches | 0.97 and 0.88 cores against 0.85 and 0.86 for 700 phones. |
| A wrong guess: halving the bursts nearly halves the cost | It gave 18%. |
| Prefetches into the second-level cache only | In a loop, 15 ns per line that is then read, against 8. |
| An inline interval of 5 ms | 1.04x on the small job, for 8 ms at the joins' p95. |
| A storage interval of 4 ms, not 1 | The storage thread took 8 to 13% less together with the control thread's interval, which alone gave 17% on `phones.toml`. Left. |
| Packets of 1,400 bytes, not 1,207 | `minimal_edge` gave 6,020 against 6,122 viewers per core on loopback, so path MTU discovery was not built. A real interface would get 14% fewer packets. |

Not tried: AF_XDP, and zero-copy sends, which loopback copies.

## What remains

[Performance](../docs/performance.md) has the comparisons with 0.3.1. The profiles are from the shared VM.

| Gap | Profile | What stands in the way |
| --- | --- | --- |
| `phones.toml`: not 2x | The table above. Of 3.56 cores, 1.15 are the workers' kernel and cipher, 1.07 their own code, and 1.34 the backbone and recording. | 2x of 0.3.1 is 2.86 cores. The workers' code would have to lose two thirds of its time, and none of its functions exceeds 2% of the total, apart from the copy. A session's state leaves the cache between two writes, since each write moves 110 KB through it. |
| | Feedback is about 9%: its read, the session's load, and its processing. | One feedback for two writes would save half of that. It would delay the detection of a failed uplink by 100 ms, and parity would be due before most acknowledgements. Not built. |
| One stream: about 50% of the roofline, not 80% | Kernel 48%, AES-GCM 14%, our code 34%, of 330 us. | The first two take 205 us, and the roofline 165, so even no code at all would only just reach 80%. |
| Light relays: not 2.5x | The control thread, storage and the catalog took 0.37 of 0.70 cores, and 0.3.1 took 0.92 in all. | Even free viewers and publishers would give only 2.5x. |
| WebTransport: 1.36 to 1.43x of 0.3.1, not 3x | ngtcp2 32%, our code 23%, kernel 22%, the ciphers 11%. | ngtcp2 keeps a record of each packet, and rejects the acknowledgement of a number that it has not sent. Bypassing it needs our own packet protection, key update and rewriting of acknowledgements, and would give at most 1.5x more. |
| WHEP: 1.13 to 1.19x of 0.3.1, not 2,000 per core | Kernel 43%, our code 40%, AES-GCM 10%. | An RTP packet cannot span frames, and a segmented send ends at a change of size. So a write of three video and five audio frames is about six sends, not one. |
| Recorded UDP publishers | At five viewers per stream, the publisher and its recording cost about as much as its viewers. The edge answers it up to 40 times per second. | A publisher takes 65 ms without an answer for a failed path, so less feedback needs an announcement, and slows its failover. |

## The attempt at 1.5 times 0.4.0

It failed: in three alternating pairs of `phones.toml`, for 18 s with four workers on 10 cores of a busy EPYC VM, 0.4.0 gave 3.93, 4.61 and 4.07 Gbit/s per core, and this version 3.97, 4.63 and 4.35.
That build still had the longer storage interval, which was reverted. The fixes after 0.4.0 had added no measurable cost. The [cheaper catalog](recording-cost.md) matters little at 60 segments per second.

| Part of 2.7 cores | Share |
| --- | --- |
| The kernel, outside the storage threads; two thirds of it are UDP sends | 32% |
| Recording and the catalog | 12% |
| AES-GCM | 9% |
| The last mile's sender, and the sessions around it | 13% |
| Streams, subscriptions and the write scheduler | 6% |
| Links, parity and forwarding | 8% |
| Copies and the allocator | 7% |
| All other code | 13% |

The target needs a third less. The kernel and the cipher are 41% and follow from the bytes and the writes, so all the rest would have to lose 57%. Apart from the copy, no function of it has 2%.
Counters in a smaller run show that no write is wasted: a viewer gets 10.3 writes per second and returns one feedback for each, under 2% of the writes are lone packets, and the pacer splits almost none.

These variants ran at the same time as an unchanged copy, once each, with three relays, 40 streams and 480 viewers:

| Variant | Gbit/s per core, relative | Verdict |
| --- | --- | --- |
| No recording | 1.30 | The bound for all work on storage at this size, where recording has twice its share of the full job |
| One worker, not four | 1.04 | The bound for packing the sessions into fewer workers. Not built. |
| An inline interval of 5 ms | 1.03 | Left, for the joins. |
| A heap that keeps its huge pages: 96% of it instead of 60% | 0.99 | No gain |
| The executable's code in huge pages | 0.96 | No gain, again |

The runs in which the viewer relays stayed inline gave 4.6, and those with worker threads 3.9 to 4.4. A slower minute of the host causes both, so that is only an upper bound for the cost of the threads.

What is left changes the product: a longer write interval costs latency, and one feedback for two writes costs failover time.
