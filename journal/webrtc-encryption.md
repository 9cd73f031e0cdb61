# The cost of a WHEP viewer

## Problem

The first version served 460 viewers per core, a tenth of RTMP. With 500 viewers on one worker it saturated,
and 3% of frames were on time. The design study had measured 0.9-1.9 us per packet for libsrtp, which would
have allowed about 1,500. A profile showed half of the time in libsrtp, NSS and the allocator and mutex calls
that they make: Debian builds libsrtp on NSS, which sets up a cipher context for every packet.

## Steps

One stream of 2.9 Mbit/s, 300 viewers, `edge.write_delay_ms = 100`, loopback; the four binaries ran
alternately, three times 5 s each, at a load average near 60 on 32 cores. No frame was missing or corrupt.

| Version | Viewers per core, median (range) | Own gain | KB per viewer |
| --- | --- | --- | --- |
| libsrtp | 462 (413-484) | | 113 |
| Outgoing RTP with the backbone's AES-GCM | 862 (862-974) | 1.87x | 126 |
| All of the AES-GCM profile without libsrtp; DTLS buffers freed | 1,079 (1,020-1,119) | 1.25x | 69 |
| Equal fragments, so that audio joins a frame's offload | 1,200 (1,154-1,500) | 1.11x | 68 |

The third binary also has the relay's change to mimalloc, and the fourth other unrelated commits, so their
gains are not wholly their own.

**Wrong guess.** We expected the second step to be enough, since RTCP is only a few packets a second. With 600
viewers NSS still took 16%, and the edge refused 27 of them. Its symbols are stripped, so the cause is our
inference: a key lookup that slows down with the number of keys in the process.

**Our own SRTP** is 200 lines around a library cipher: key derivation, nonces and a replay window. Its tests
run both directions against libsrtp, across a sequence rollover and with every byte altered, and Chromium is a
third implementation. AES-CM, which ffmpeg's WHIP muxer uses, stays with libsrtp.

**Equal fragments.** After the third step the kernel took 76%, spread over the per-call path of UDP. One
offload carries equal datagrams and one shorter last one. A frame's short tail took that position, so each audio
packet was a call of its own: 73 a second. Splitting a frame evenly, with a few bytes of RTP padding, leaves 43.

## What remains

With 786 viewers the last version's profile is 67% kernel, of which 22 points are the receive path that loopback
runs in the sender, 11% AES-GCM and 12% our code. Removing all of ours would gain an eighth.

That run also lost 1.6% of frames, which exposed a defect. A burst of 1,000 DTLS handshakes saturated the worker,
and the subscription that replaces the probing one went through admission again, so viewers that already had
their answer were closed. It no longer does: three runs with the same burst admitted a median of 726 viewers
and lost no frame, at 1,662 (1,470-1,677) per core. RTMP ran directly afterwards at 4,630 (4,464-4,673).

## Not built

Padding every packet to one size would make a whole write one offload, as it is one TCP write for RTMP, but
costs about 5% more bandwidth for video, and RTP padding cannot bring an audio packet to a video packet's size.
Bandwidth costs more than these cores.
