# Viewers as cursors, with the deadline checked at the write

## Problem

RTMP and FLV players cannot drop a late frame, so the edge must never write one. A viewer may cost
16 KB, and one that stops reading must not cost more or disturb the others.

## Options

- **A queue per viewer**, as in nginx-rtmp and SRS. Each frame then costs a reference count and a queue
  entry per viewer, and a stalled viewer pins its own backlog. Measured on a hot stream, these two use
  16 KB and 56 KB per viewer. We did not build it.
- **One ring per stream and worker, and a cursor per viewer.** A frame's arrival touches only the idle
  viewers, which move to the write scheduler; until their write, later frames cost them nothing. Frames
  leave the ring by age, so a stalled viewer holds nothing and finds a gap when it returns. Measured:
  1.4 to 1.8 KB per viewer. Chosen.

## The kernel's queue

Checking the deadline at the write is worthless if the socket then holds the bytes for seconds, and its
buffer grows to 4 MB, 11 s of video.

- A small `SO_SNDBUF` also limits the bytes in flight, and so the rate on a long path.
- A permanent `TCP_NOTSENT_LOWAT` bounds bytes, not age. With a pacing congestion control most of a
  coalesced write is unsent when the call returns, so healthy viewers would get partial writes. Neither
  was built.
- Chosen: every 100 ms, `SIOCOUTQNSD` tells whether bytes from before the previous check are unsent. Only
  then is the low-water mark set, to wait until the socket is empty.

The check is 5 to 6% of the samples on a hot stream. Without it one worker served 5,350 to 5,750 viewers
per core against 4,900 to 5,160 (two runs each, side by side on a busy machine). It stays: it is what
keeps the deadline for a viewer whose downlink is too slow.

## TLS

Asio's TLS stream would have replaced the socket type on the plain path too, and its buffers alone exceed the
memory target. `TlsSession` is sans-I/O instead: the connection encrypts a batch into the worker's
scratch buffer and keeps only what the kernel refuses, so the plain path gains one branch. Kernel TLS would
save two copies, but the test machine's kernel lacks it, so it could not be measured. TLS has its own
ports; detecting it from the first byte would leave the plain protocol open on a port meant to be secure.

Two early runs that admitted all 2,000 TLS viewers gave 2,490 and 2,580 per core, 45% of plain RTMP. In later
runs the worker refused most viewers while they joined. The clients negotiated P-384, the first choice of
the machine's OpenSSL configuration, at 5 ms per handshake; X25519 is accepted when offered. A refusal comes
after the handshake, so it saves none of that cost.
