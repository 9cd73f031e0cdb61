# One overload mechanism

Target: at two and three times capacity, 90% of the peak's decodable goodput, the kept streams 99.9% decodable,
and clients and streams back within 3 s. **Partly met**: the goodput mostly is, the 99.9% only in some runs.
The current figures are in [docs/internals/overload.md](../docs/internals/overload.md).

## Problem

Five detectors and two sets of rules each measured a late host in their own way, and none counted the wait for a CPU.
The release's shed level followed the datagrams of one thread, in steps of a fixed size. With six relays on one CPU it
never shed, because the backlog was in the workers: 22 to 35% of the frames were decodable at twice the capacity.

`LoopMonitor` and `OverloadController` replace `LagMonitor`, `DatagramWaits`, `SaturationController`, `PauseDetector`,
the utilization parts of `BatchController` and `OverloadDetector`, the socket's own backlog state, and each session's
local lag. The constants did not shrink with them: the controller has about as many as its predecessors, and the table in
`base` adds 13. `InlineController` and `ThreadCountController` still sample their own CPU times.

## Steps

Each row is one run on a machine whose other cores were overloaded, and most rows change several things, so
**no gain is isolated**. `shared` with 1,200 streams, about twice its capacity; the peak is about 28,000 frames per second.

| Change, cumulative | Decodable frames per second | Kept frames decodable |
| --- | --- | --- |
| Release | 16,300; 9,000 | 0.35; 0.23 |
| The monitor, with a worker's iteration length as its delay | 21,400 | 0.45; nothing was shed |
| Rejected: a worker writes three times as long as it read, so that its iterations show the backlog | 13,600 | 0.45 |
| Instead, the timestamps of client input and the lateness of writes | 21,200; 20,600 | 0.84; 0.71 |
| Steps in proportion to the level, and an integral as the trigger | 13,300 | 0.46 |
| Workers stay inline while they wait for a CPU; repeated steps double | 25,800 | 0.97 |
| Final | 30,000; 24,300; 25,000 | 0.995; 0.89; 0.89 |

The rejected row starved the reading instead: 157,000 frames expired at ingest. The inline rule had counted waiting
as work, so a starved relay started more threads just when they cost most.

## A starved transit node

| Finding | Remedy |
| --- | --- |
| Discarding at 250 ms dropped 90% of the input. The time for receiving went to discards, and the sender answered the loss with retransmissions and parity: 3.8 Gbit/s for 1.5 offered. | Only expired datagrams are discarded, and discards do not use up the time for receiving. |
| The discards included a thin neighbor's reports, so that link went down and the clients left. | Small datagrams are kept. |
| The round trip excludes the neighbor's unread backlog, so its late reports were timeouts. | The backlog, taken from the report's feedback delay, extends the timeouts. In the link test with urgent packets, 5% are sent again instead of 96%. Counting backlogs under 30 ms lost frames in long bursts. |
| The first step assumed one viewer per stream, and shed a third of what was needed. | The step follows `excess / (1 - excess)`. Too large a step costs a few seconds of some streams; too small a one damages all. |
| A starved thread with almost no traffic shows 25% utilization, as much as an unstarved one with all of it. | No absolute threshold restores streams: only a fall, or the end of the wait for the CPU. |
| A fixed settling time after a step either missed the end of the overload or took the step for it. | A step lowers the reference utilization by what it may have shed. |

Our first runs measured 100% goodput, wrongly: the viewers had moved to the publishers' site. The benchmark now sets
`site_failover = false`.

We wanted each packet to carry its stream's priority, so that a node could compute the level at once. The
body prefix has no bit that a released node ignores. The search by feedback is why the first seconds are still lost.

## Streams return at a keyframe

A level that falls by 1% per second would otherwise make about 1% of the kept frames undecodable (calculated). It adds up to 2 s
of dead time to the control loop, so it applies only to nodes: the links' controller was tuned without it.

Runs during which a build shared the benchmark's cores are not in the docs' table: 10,300 and 8,100 frames per second for the
transit node at 480 and 720 streams (the release: 4,500 and 2,800), and 12,100 and 3,700 for six relays at 720 and 900. The release,
in the runs just after those, gave 20,800 and 17,400.

## Not solved

With six relays on one CPU the level still oscillates, and each peak of the delay costs frames of the kept streams. Each node
sheds by its own delay, although the CPU is common, and reading the shed streams' publishers is a cost that no level removes.
