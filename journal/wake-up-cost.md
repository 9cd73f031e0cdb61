# The cost of a wake-up and of a report

## Problem

A relay of `pause_recovery.py --nodes 48` forwards 370 packets per second and took 53 ms of CPU time for that second: 36 ms on the control thread, with 300 wake-ups, and 17 ms on its worker, with 380.
It sent 690 datagrams, about half of them reports. The control thread's profile is flat. The kernel has 36%, of which 13 points are context switches and 13 sends, and no function of ours has 1%. Trivial getters have 0.3%, or about 0.4 µs per wake-up.

A small program explains that. Eight copies share a core; each sleeps for 2.5 ms and then follows a chain of pointers:

| Cache lines per wake-up | CPU time per wake-up, µs |
| --- | --- |
| None | 7 |
| 500, each in another page; in huge pages | 96-134; 77-87 |
| 500 in 32 pages | 52-69 |

The wake-up itself is cheap. Each line that is touched after it costs 0.1 to 0.2 µs, and an iteration of 120 µs is about 700 of them. Compilers ran on the same host, so its shared cache was as cold as it can be.

## Changes

"Small" is that network cut to four sites of four relays, with 32 publishers and 133 viewers. The variants ran at the same time on the same six cores, with 16 shards and one worker. One run per row, so differences under 3% are noise.

| Step | Cores | Datagrams per second and relay | Verdict |
| --- | --- | --- | --- |
| Before | 0.753 | 453 | |
| Reports inside data datagrams | 0.740 | 358 | Kept, for the network's sake |
| And: only shards with work are locked; no read of a socket that is known to be empty; a thin, steady lane is reviewed every 100 ms | 0.749 | 356 | No measurable gain, although they were 5% of the profile. The first two are kept because they are simpler. The review was dropped, since it needed five thresholds. |
| And inline workers at this rate | 0.584 | 343 | Kept, from 150 frames per second and worker |

Those relays waited for cores, so their batch interval was 7 ms. With the interval held at 0.5 ms, threads took 1.062 cores, inline workers 0.836, and threads with a single shard 1.039.

**Reports.** The byte that holds a parity block's source count is 0 in a data datagram, and now holds the size of a report at its end. Embedding only a report that is due would save little, because data and reports rarely coincide. So a report leaves
up to 25 ms early, and an acknowledgement waits at least 20 ms of its 25 while data flows in its direction. The idle report counts from the last report on a grid of 25 ms; on the grid of 50 ms an early report would replace none.
A first version spaced embedded reports 12.5 ms apart, and packets every 11 ms then missed one deadline in nine. No timeout changed. A datagram with a report fits every path's MTU.

**Inline workers.** The threshold of 800 frames per second was chosen for nodes with many workers, each of which an iteration polls. It now scales with their number. The median latency of the small network went from 45-48 ms to 48.

## Against 0.4.0

These include all other work on speed of this release.

| Workload | Method | Cores: 0.4.0 | Now | Datagrams per second and relay |
| --- | --- | --- | --- | --- |
| Small | Three simultaneous pairs | 1.09, 1.10, 1.03 | 0.82, 0.82, 0.73 | 513 to 383 |
| `pause_recovery.py`, 48 relays, no pause | Two alternating pairs on four cores | 2.61, 2.53 | 2.30, 2.21 | 702 to 548 |
| The scale scenario, 24 relays, no events | Two pairs in succession | 2.76, 2.75 | 2.56, 2.09 | 2,120 to 1,980 |
| `trunk-loss.toml`, a quarter of its clients, no failure | Three simultaneous pairs | 1.85, 1.78, 1.77 | 1.51, 1.50, 1.51 | 4,620 to 4,500 |
| The 48 relays with 12 publishers and 48 viewers | One simultaneous run, on too few cores; 0.3.1 took 1.46 | 1.56 | 1.48 | 393 to 372 |

In the scale scenario 0.4.0 waited more for cores, so it had the longer batch interval, which hides a part of the saved datagrams: report bytes fell by 37%. A single pair of `trunk-loss.toml` in succession, with the profiler on the new version, gave 1.98 and 2.02.

## The limit, and what stands in the way

`minimal_forwarder` carries 10.5 Gbit/s per core on loopback, or 1.04 µs per datagram. For the 109,000 datagrams and 133,000 packets per second of the quarter `trunk-loss.toml` that is 0.11 cores, or **0.85 µs per packet**.
The backbone has a third of that run's profile: 18.5% in its own code, 11% in UDP system calls and polls, and 3% in AES-GCM. That is **4.9 µs per packet, about six times the limit**. The limit is that of warm caches and full trains.

| Target | Measurement |
| --- | --- |
| 360 relays on 16 cores | 48 relays scale to about 17, with batch intervals of 6 ms that waits for cores had selected. The rest is cache misses, spread over hundreds of functions. A fixed interval of 8 ms took 0.4.0's code from 2.61 cores to 1.99, for up to 8 ms per node; we did not make an idle host pay that. |
| Half the CPU time in `trunk-loss.toml` | Even a backbone at its limit would save only 27%. |
| Transit with recording as in 0.3.1 | 200 streams on loopback, three alternating runs: 3.54 (3.24-3.83) Gbit/s per core against 4.04 (3.90-4.34), and 5.48 without recording. A fourth run gave 3.79 for both, and 4.52 for 0.3.1 without recording. In it the forwarding threads took the same time, and the storage and metadata threads 0.83 s against 0.31. The catalog's replica is the difference. |

Not built:

- Skipping the control modules in an iteration without input for them. They have about 6% of the control thread's profile, but under load nearly every iteration has some input.
- One `sendmmsg` for all shards. A single shard saved only 2% in all.
- Fewer idle reports, which would slow the detection of a failure.
- A pool for `PendingPacket`, whose allocation is about 1% of `trunk-loss.toml`.

## Tests that depend on the phase

Each change of the reports' timing made two to four other tests of the simulator fail. We therefore ran each with shifted start times or link delays, with the old and the new timing. All failed at similar rates with both. Three were bugs:
[a completion's count](bugs/bug-seal-before-local-entries.md), [an early removal](bugs/bug-removal-before-the-count.md) and [a lossy advertiser](bugs/bug-advertiser-loss-blamed-on-others.md). Two remain, and pass at their own phase:

| Test | Fails with the old timing |
| --- | --- |
| `PathCodingTest.StaysOffForShortBursts` | For 6 of 10 link delays. Up to 2 MB are coded across paths, presumably while an idle link's bursts still count as long. |
| `TransientQueueTest` | In 2 of 80 cases |

**A wrong guess.** `SaturatedHostTest` recovered within 5 s in only 3 of 8 phases with the new timing, and in all without the grid of 25 ms. We blamed the missing samples, but keeping them on overloaded channels changed nothing.
The test sets its hosts' capacity to 1.4 times their normal load, which the grid lowers from 59.0 to 56.9 Mbit/s. At the earlier capacity the new timing recovers in 12 of 12 phases. The test of the 5 s now has that capacity as a constant.

The expected failure for long bursts met no loss in its 10 s with the new timing, and now runs for 40 s.
