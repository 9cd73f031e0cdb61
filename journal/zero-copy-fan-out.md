# Sending a hot stream without copying it

## Problem

With 2,000 viewers of one stream and one 36 KB write per viewer every 100 ms, 85% of the worker's samples
were in the kernel. Allocating, clearing and filling socket pages was about a quarter: 14% allocation
(this kernel clears every new page), 6% copy, 5% freeing. The design study had found no gain from
`sendfile` or `MSG_ZEROCOPY` at one frame per write, and had not tried larger writes.

All runs below are side by side on a machine with a load of 30 to 60 on 32 cores, where the same binary
varies by 10% between processes. Figures are viewers per core.

## What to share

A serialized log per stream and protocol would have needed code in every adapter, and fails for native
viewers, whose headers carry a channel id. Instead the connection compares each batch (payload addresses
and header bytes) with the previous one. The scheduler keeps a stream's viewers adjacent, so 96% of the writes
on a hot stream are repetitions, in RTMP, FLV, native and WebSocket alike. Storing starts at the eighth
repetition, so the long tail pays only the comparison.

## Options

| Path | Runs | Copy, in the same runs | Verdict |
| --- | --- | --- | --- |
| `sendfile` from a memory file | 4,480, 5,610, 4,830 | 4,230, 5,460, 4,830 | No gain |
| `tee` and `splice` from a pipe filled through a Unix socket, 100 ms | 5,160, 4,900, 4,850, 4,900, 5,160 | 4,100, 5,030, 4,850, 4,480, 4,670 | +7% |
| The same at 35 ms, 1,000 viewers | 3,330, 2,500, 2,560, 2,580, 2,590 | 2,550, 2,450, 2,460, 2,460, 2,350 | +5% (medians) |

We expected 25% from `sendfile`. Its profile shows why not: the page cache has 4 KiB pages, and looking up,
referencing and releasing nine of them per write took 18% of the samples. The reference counts are shared
with the receivers' cores, so each is a contended cache line.

Socket buffers use 32 KiB pages, and `splice` from a socket into a pipe keeps them whole. So the batch is
written once to a Unix socket and spliced into a pipe; each viewer then costs one `tee` and one `splice`
of two or three references. That removes the allocation and the copy from the profile, but the second
system call and the pipe locking take back about half. A trap: `splice` moves at most 4 KiB per free pipe
slot whatever the real page size, so a default pipe silently refused batches over 64 KB, the keyframes. A
test that counted the shared writes found it.

`MSG_ZEROCOPY` and io_uring's zero-copy send were not tried again: on loopback the kernel copies their pages
on delivery, so this machine cannot show a gain.

## What is left

After this change a write is 58% `tcp_sendmsg`, of which 31 points are the loopback delivery to the
receiver, which runs on the sender's CPU and which every server pays. The worker's own code is 10 to 12%.

Prefetching the next viewer's objects during a write gave +5% in one pair of runs and -4% in the next, and
did not lower the user-space share (11.6% with, 9.9% without). Removed.
