# Reading publishers several frames at a time

## Problem

With 200 streams of 5 viewers and coalesced writes, Zephyr served only 1.2 to 1.7 times as many viewers
per core as SRS. Writes were 30% of the profile. The rest followed the 14,600 frames per second coming in:
one `recvmsg` and one TCP acknowledgement each (19%), and a trail of cache misses through the chunk reader,
the core's tables and the stream's ring. No single function was over 3%, so no local fix could help.

## Options

Read each publisher once per interval R, and shorten the write delay so that the total stays near 100 ms.
The first prototype polled a second epoll set every R. Viewers per core, two runs side by side:

| R | 0 | 22 ms | 47 ms | 95 ms |
| --- | --- | --- | --- | --- |
| Runs | 1,480, 1,390 | 1,810, 1,710 | 2,240, 2,090 | 2,490, 2,340 |

R comes out of every remote viewer's deadline, and so out of the time for repairs. 95 ms would gain another
11% on this single-site benchmark and cost the main job twice as much slack. We chose two reads per write,
R = 43% of the delay, and only on a worker that is already coalescing by 35 ms or more and has at least 50
RTMP publishers: a busy worker with three publishers would delay them for nothing. Native publishers are
excluded, since they fail over on missing replies.

The prototype also put all streams in phase, so a burst of reads was followed by a burst of writes. The final
version takes the sockets out of epoll and reads them round-robin, a share per tick.

## The ingest time

TCP keeps only the newest timestamp of merged segments. Using it would date older frames up to R late and
could deliver them after their deadline, so all frames of a read are dated at the previous read. They look up
to R older than they are, which also blurs battle alignment for RTMP hosts on such a worker by up to R.

## Result

The first two comparisons of the final version showed nothing: 1,800 against 1,760, and 1,930 against 2,130.
We nearly removed it. Two effects hid the gain. Two reads give a write every 86% of the delay instead of
every 107%, so 20% more writes; and processes differ by 15% on this machine. Seven pairs, each tuned to the
same delay limit, settled it:

| | Viewers per core | p99, ms |
| --- | --- | --- |
| Read at once, 100 ms | 1,613, 1,456, 1,734, 1,695, 1,657, 1,705, 1,948 | 114-143 |
| Coalesced, 108 ms | 2,113, 2,190, 2,174, 2,098, 2,055, 2,174, 2,174 | 107-168 |

The median gain is 28%. With 1.5 viewers per stream, where reads weigh more, it was 33% (one pair).

What remains is 44% writes, 16% reads, 23% the worker's own code and allocator, and 11% the core thread.

The final side-by-side run reported 340 missing frames, 0.04% of one run at worst. The load generator began
its warm-up without waiting for its publishers, which now start later because they answer a ping first.
With that fixed, three more runs missed none.
