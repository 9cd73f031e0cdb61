# Write coalescing and the worker's event loop

## Problem

A TCP write costs 15 to 20 us on the test VM, and three quarters of that is independent of its size. A 2.9 Mbit/s stream
has 73 audio and video frames per second, so one write per frame caps a core near 1,000 viewers, which is
where nginx-rtmp stops. SRS merges writes on a fixed timer and pays its 100 ms even when idle. We need both
ends: under 2 ms idle, and few writes under load.

Figures are viewers per core, measured side by side on a machine with a load of 30 to 65 on 32 cores. Two
processes of one binary differ by 10 to 15% there; twice a pair of runs misled us.

## Adaptive delay

A viewer's first pending frame starts its timer, and later frames join that write, audio included. The
delay rises by half per 50 ms above 50% utilization and falls by an eighth below 30%. Giving each viewer a
fixed phase in a fixed period would spread the load perfectly, but a timer that starts at a frame yields a
period of the delay plus the gap to the next frame, about 7 ms more for the same worst delay. Not built.

## Changes and their own gains

| Change | Workload | Without | With |
| --- | --- | --- | --- |
| One persistent epoll set instead of Asio's wait per read, with the ticks below | 200 streams x 5 | 1,140, 1,260 | 1,460, 1,650 |
| Ticks alone: the loop runs 25 times per delay | 200 x 5 | 1,790, 1,600, 1,520 | 2,330, 2,130, 1,730 |
| [Read coalescing](read-coalescing.md) | 200 x 5 | 1,695 | 2,174 |
| mimalloc, tried by preloading | 200 x 5 | 2,110, 2,060 | 2,580, 2,230 |
| Huge pages for glibc's heap | 200 x 5 | 2,110, 2,060 | 2,260, 2,350; none on top of mimalloc |
| [Shared pages](zero-copy-fan-out.md) | 1 x 2,000 | 4,670 | 4,900 |
| Native clients ping after 140 ms of silence, not 70, and sample the clock every 4 s; replies do not flush frames | 1 x 2,000 native | 2,350 | 5,500, 5,680 |

The first profile of the long tail had 10% in `finish_task_switch` and 5% in `epoll_ctl`, and small
functions cost 1% each: every frame woke two threads whose caches were cold. Ticks fix that for the core
thread too, since commands now reach it in batches.

The native row was an interaction nobody had designed: at a 100 ms delay the client's 70 ms liveness ping
fired in every cycle, and its reply flushed the viewer's frames alone, outside its shared batch. It appeared
only when the benchmark used the real client library with one connection per viewer.

## Starting large audiences early

A thousand viewers that become due together take 15 ms to serve, which adds to the last one's delay. The
scheduler puts at most 100 in each 1 ms slot and moves the rest earlier, by up to a quarter of the delay.

| Viewers per slot | Writes in 5 s at 35 ms | Viewers per core | p99 at 35 ms | Worst p99 at 100 ms |
| --- | --- | --- | --- | --- |
| Unlimited | 103,000-107,000 | 2,480-2,720 | 46-56 ms | 118 ms |
| 100 (chosen) | 105,000-115,000 | 2,380-2,750 | 43-44 ms; 72 in one disturbed run | 114 ms |
| 50 | 117,000-123,000 | 1,980-2,590 | 42-59 ms | 112 ms |

The gain is about 4 ms of p99 for 5% more writes, barely better than a shorter delay.

## What failed: ticks without coalescing

In `steady.toml` the workers are under 10% busy, write at once, and spend 13% of all relay CPU on waking up
and being woken. A 2 ms tick above 1,000 frames per second halved that share in the profile. Whole runs
gave 146 against 147 and 123 against 156 CPU seconds. But on one clean 20 ms link with 60 streams the median
latency rose from 24.5-25.0 ms to 29.5-31.1 ms (26.3-28.4 with a 1 ms tick), because ingest and egress both
wait, and CPU time rose too. That alone exceeds the 5 ms allowed over the propagation delay. Removed.
