# The last-mile transport

## Problem

Behind 4G-like links a native viewer on another continent decoded 36-54% of frames over TCP with BBR, and behind a weak one
almost none (design study). A lost segment blocks all later frames for at least a round trip, and nothing can be recalled.

All figures are from one shared 32-core VM with a load average near 40, so CPU figures are low by a fifth or more: WHEP measured
1,439 viewers per core where the documented figure is 1,810.

## Candidates

Decodable percent. Simulated rows: 60 s of 3 Mbit/s with 90 KB keyframes, 4 to 12 seeds, a constant backbone delay of 40 or 185 ms.
Real rows: `scenarios/last-mile.toml`, viewers at `bkk` and `gru`.

| Candidate | `4g` near | `4g` far | `weak-4g` near | `weak-4g` far |
| --- | --- | --- | --- | --- |
| TCP with BBR, real, four runs as the backbone improved | 98.4-99.3 | 80-97 | 62-76 | 1-7 |
| One QUIC stream per frame, reset at the deadline, ngtcp2's BBR, simulated | 92.0 | 76.9 | 10.6 | 0 |
| Datagrams with retransmission and last-chance parity, simulated | 100 | 100 | 100 | 99.7 |
| The same, real, three runs | 100 | 100 | 100 | 69-80 |

The stream candidate is `experiments/stream-per-frame.patch`. Its receiver is ideal, and its controller is the library's, untuned. That
BBR treats over 2% loss as congestion, and paces a keyframe at the rate that it last measured, which for an application-limited
sender is near the mean. A browser offers streams but no parity, so even a better controller could not serve the last column.

## Decisions

- **One ordered stream inside the session, not on a QUIC stream.** Gap reports and `Close` must keep their order with the frames, and
  the session must continue on TCP. With control on a QUIC stream, both need a second sequence space. The sender alone decides
  what is dropped, so the receiver needs no clock, and no loss goes unreported.
- **Feedback of our own.** A browser can drop a datagram that its QUIC stack has acknowledged, and QUIC's acknowledgements have no
  arrival times. ngtcp2 has no hook for a controller; its window is lifted by declaring a nominal packet size of 4 MiB.
- **Sessions start on QUIC and never move there.** A connection lands on a worker by its random id, so an upgrade would have to move
  it or forward every packet. A first keyframe in TCP's slow start is also late. The rare direction, a tunnel, crosses workers.
- **Parity only at the last useful send time.** It needs no estimate of how many round trips fit: `4g` with 185 ms of backbone gets
  0.1% parity, and `weak-4g` 14%.

## What failed on the way (`weak-4g`, 185 ms, simulated)

| Step | Decodable | Overhead |
| --- | --- | --- |
| First version: pacing at 1.5 times the estimate | 37 | 46 |
| Pacing at 1.1 times a measured rate, smaller margins | 50 | 33 |
| A lost symbol no longer drops its frame before all of the frame's parity is decided | 93 | 28 |
| Bursts of 10 ms instead of 18, margin 20 ms instead of 12 | 98 | 32 |
| Residual loss target 0.1 p^2 instead of 0.03 p^2 | 97 (89 instead of 86 at 225 ms) | 29 |
| A symbol that two messages share waits for the parity of both | 99.7-99.9 | 30 |
| Rejected: a residual loss target of 0.01 p^2 on an idle link | 100 (86 instead of 88 at 225 ms) | 34 |
| Rejected, before that fix: busy samples may also raise the estimate | 91-94 | 29 |

- Fast pacing moved the queue into the network, where it took the repair time of the frames in flight. They got parity in small blocks
  at 45%, which lengthened the queue again.
- The third row was a bug: a keyframe's early symbols were recovered by parity, but only whole messages are reported as delivered, so
  the sender gave up on a frame that then arrived. The shared symbol was a second case of it, which parameter sweeps had hidden as a 3% floor.
- Selecting packets by a long observed delay selects for jitter, so those samples are 10% too high on average.
- A threshold of 15% loss over 30 packets fired by chance at 10% random loss (94-98% decodable); 20% over 50 gives 99-100%.

## Sharing a link

The first controller starved itself: beside a bulk download on 6 Mbit/s the viewer lost nearly all video, and TCP took 4.7-5.5 Mbit/s.
Rate samples across two bursts measure the sender's share, so each decrease caused the next. Under a standing queue only packets of
one burst are sampled now, and above 120 ms the sender holds 64% of the link. Pairs of audio packets had also counted as busy
while the other flow's queue rose, which gave estimates of 0.3 Mbit/s. `docs/internals/last-mile.md` has the result. Linux's BBR overflows the queue
with 5-11% loss and still takes most of the link; only an equally aggressive sender would hold its share.

## The tunnel

With UDP blocked for 20 s of 36 at `4g`, viewers decoded 85-88% at `bkk` and 43-70% at `gru`: the estimator took TCP's slow start and repairs
for a slow link, and the edge withheld video for up to 12 s. Ignoring the tunnel's first 1.5 s did not help (78-97%, 61-76%). Lowering the
estimate there only under a standing queue of 100 ms gives 97% and 93%. The rest is the change itself: 130 ms of silence, two round
trips and a slow start. A TCP connection on standby would save one round trip, at a connection per viewer; it is untried.

## Cost

Viewers per core on loopback, one 2.9 Mbit/s stream, single runs.

| Step | Viewers |
| --- | --- |
| QUIC DATAGRAM frames through ngtcp2 and GnuTLS, 30 ms write delay | 399 |
| `std::ranges::copy` of bytes replaced; g++ 12 copies them one by one | 487; 549 at a 98 ms write delay |
| Direct datagrams with ipsec-mb; frames leave with the keepalive; ring queues | 1,023 |
| No per-message acknowledgement counts; non-atomic reference counts | 1,172 |
| Symbols built in their slots, and prefetched | 1,364 |

ngtcp2 took 25% of the time and GnuTLS 16%, for acknowledgement state that the session repeats, and its acknowledgements broke
segmentation batches. Browsers must stay on that path. What remains is 42% kernel, 11% AES-GCM and 40% session, mostly cache misses.
At this machine's speed the kernel and the cipher alone allow about 2,500. Larger packets, with path MTU discovery, and fewer than 20 sends
and feedbacks per second are untried; the second would slow the detection of a blocked path.

## Overload

At first 600 viewers on one worker collapsed to 45% on time: late feedback made clients open tunnels, which cost more, and their
reconnects added handshakes. Giving reads 10 ms per iteration made it worse (0.05%), because probes then starved the frames. Now a
tunnel starts only when the worker has read its probes, probes back off, handshakes have a budget, and a QUIC viewer weighs 7 in the
viewer limit. With 1,600 viewers offered to a worker that carries about 1,100, it admitted 1,021, which got 79% of their frames;
the benchmark's refused clients have no other edge and retry five times per second. That is still not graceful: a session costs
about the same number of system calls with or without video, so dropping video frees little.

## The bound at `gru` behind `weak-4g`

A frame must arrive by 440 ms: the client keeps 10 ms, and 50 ms for the uplink's delay, which it cannot tell from clock offset.
The downlink takes 50 ms and up to 20 ms of jitter, and each KB of a keyframe 1.4 ms, or 1.6 ms with its parity. A keyframe that
reaches the edge at age A can have at most (370 - A) / 1.6 KB: 116 KB at 185 ms, and 94 KB at 220 ms. The testbed's keyframes have
67-112 KB. The frames behind a large keyframe then have no slack either. Assuming a symmetric path would add 50 ms, but would deliver
late frames wherever the downlink is the slower direction, so it was not done.
