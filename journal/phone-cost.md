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

## What did not help

| Attempt | Result |
| --- | --- |
| The edge's AES-GCM under ngtcp2 (`experiments/web-transport-cipher.patch`) | The cipher's share fell from 14% to 10%, and the total (685 against 725 viewers per core) did not show it. It needs a thread-local pointer, because the callback has no user data. |
| Writing all sessions of a worker at four instants per interval, for warmer caches | 0.97 and 0.88 cores against 0.85 and 0.86 for 700 phones. |
| A wrong guess: halving the bursts nearly halves the cost | It gave 18%. The session's code, unlike the kernel's, cost mostly per packet and per frame. |

Not tried: AF_XDP, path MTU discovery, and one feedback for two bursts.

## What remains

In alternating runs on a quiet VM (docs/performance.md) one stream gained 1.34x, `phones.toml` 1.36x, lightly loaded relays 1.43x, and WebTransport 1.1x, which is within its range.
The busy VM had suggested 1.6x for one stream, so cache misses, which most steps removed, weigh less on a quiet one. The median latency rose by 22 to 25 ms, and the p99 of the
light relays by about 25 ms. `last-mile.toml` is unchanged: 100% in five cells, and 77 to 89% against 72 to 92% at `gru` behind `weak-4g`. So is `bad-uplink.toml`, against the source before this work: 57 to 64% against 59 to 66% on the slow uplink, 90 to 91% with the dip, and otherwise 100%.
Edge failover was not measured with the long interval. WHEP measured 11% lower than 0.3.1; that was not examined.

The profiles are from the busy VM.

| Gap | Profile | What could close it |
| --- | --- | --- |
| One stream: 48% of the roofline, not 80% | Kernel 50%, AES-GCM 12%, our code 38%. The first two equal the roofline's own time, so our code may take 15% of today's total. No class of it exceeds 6%. | State per burst instead of per packet and frame, and one packetization for all viewers of a stream. That redesign is not built. |
| Light relays: 1.43x, not 2.5x | The control thread, storage and the catalog take 0.37 of 0.70 cores, and 0.3.1 took 0.92 in all. | Even free viewers and publishers would give only 2.5x, so the backbone and recording must become cheaper too. |
| `phones.toml`: 1.36x, not 2x | Workers 74%, at 10.5 sends per viewer and second; control thread 16%; recording 10%. | The same redesign. |
| WebTransport: 1.1x, not 3x | ngtcp2 30%, GnuTLS about 14%, kernel 31%. A native viewer, which has none of the first two, costs half as much. | Even our own QUIC packet path would give only 2x, until native viewers are cheaper. |
| Recorded UDP publishers | At five viewers per stream, the publisher and its recording cost about as much as its viewers. The edge answers it up to 40 times per second. | Less feedback on an uplink with slack. |

With 1,800 viewers offered to one worker within 14 s, it served 2,182 (1,964-2,361) per core, but admitted the last of them late or never: the assumed cost of a viewer is still that of 0.3.1.
