# Running the workers on the control thread

## Problem

`steady` without recording should deliver 1.5 times as much per relay core as the release (5e72855), with at most 5 ms more
latency at the median and 10 ms more at p99. A relay of the release used 43% of a core and woke up 4,300 times per second:
1,650 times on the core thread and 2,700 times on three workers. Context switches and wake-ups were 31% of the samples. No
other function exceeded 2%, and trivial ones reached 0.3%: each wake-up runs much code once, with cold caches.

**Roofline.** Such a relay receives about 0.35 Gbit/s from the backbone and writes 0.9 Gbit/s to viewers. At the rates of saturated
threads, 4 Gbit/s of transit and 20 Gbit/s of large TCP writes per core, that is 13% of a core, or about 3.3 times the release's figure.

## Method

Four VMs of 8 cores on shared hosts, each with a whole scenario on loopback, and the versions alternately on one VM. Two runs of
one binary differ by 10% in CPU time and by 10 to 20 ms at p99. The settings were those that the testbed selects on 32 cores:
3 workers and 16 shards. The full scenario saturates 8 cores, so these were derived from it:

| Name | Workload |
| --- | --- |
| Half | 6 of `steady`'s 12 sites, with the same viewers per site and two thirds of its streams |
| Few viewers | All 12 sites and all streams, with a quarter of the viewers; 30 s |
| Small frames | 8,000 of `herd`'s streams and 16,000 viewers, on five nodes; 24 s |
| 5 fps; quarter herd | `herd`'s 17 nodes with a quarter of its streams: at 5 fps; or as they are, until the first event has begun |

## Options

| Option | Result |
| --- | --- |
| One worker, and a batch interval of 2 ms | One pair against one worker at 0.5 ms: 19% less CPU time, with 715 wake-ups per second left |
| Workers with ticks aligned to the control thread | Not built. A worker must run before the control thread to read, and after it to write, so it either wakes twice or one direction waits for a whole further tick. |
| **The control thread runs the workers, once per interval** | 400 wake-ups per second, and each frame waits once per node |
| Link-time optimization and `-fno-plt` | User time relative to system time fell by 5 to 17% in three pairs, so about 4% in total. The totals did not show it. Not adopted: every test executable would link slowly. |
| The executable's code in huge pages | No gain in four runs |
| 1 shard in place of 16 | About 4% by the same ratio, and 2 to 3% by the profile, spread over twenty functions. Left. |

The interval, on the half scenario for 60 s, with a new seed for each pair:

| Interval | Gbit/s per core, relative to the release | p50, ms more | p99, ms more |
| --- | --- | --- | --- |
| 2 ms | 1.60, 1.63, 1.79, 2.01, 1.68, 1.82 | 1.3 to 2.7 | 18, -6, 3, 4, 16, 1 |
| **2.5 ms** | 1.65, 1.75, 1.72, 1.92, 1.63, 1.70 | 2.0 to 3.6 | 4, -1, 5, 5, 24, 4 |
| 3 ms | 1.81, 1.68, 1.67, 1.77, 1.86, 1.80 | 3.5 to 5.4 | 11, 6, 9, 12, 8, 12 |

3 ms was the first choice, and exceeded both latency limits too often. 2 and 2.5 ms do not differ measurably here; with few viewers
2 ms cost 1 to 13% more. With the `LoopMonitor`, four further pairs at 2.5 ms gave 1.52, 1.70, 1.91 and 1.83, with 3.3 to 4.3 ms more at p50,
and 6, 5, 11 and 3 ms more at p99. Small frames then took 48 / 42, 49 / 44, 38 / 38 and 46 / 38 CPU seconds, release first.

**The gain depends on the host.** With few viewers it was 1.66 to 1.87 at first (3 ms). Later, when the hosts were busier and the
release's threads waited for a CPU for half as long as they ran, it was 1.28 to 1.61. The full scenario on 8 cores gave 1.37. A thread that
waits for a CPU batches by itself, and a pause of the VM ends inline operation for half a second.

## When to run inline

- The first rule used CPU time for both limits. Polling 31 idle workers would have kept an idle node above the lower one, so the frame rate decides.
  That polling, and the streams that more workers hold twice, cost 11 to 16% in comparison with 3 workers; the release loses about as much.
- The shards' controller took the workers' time for the backbone's. A burst of 40 ms gave a hub shard threads for seconds, and one run lost 13%.
  Now the workers get their threads back first.
- Nodes without clients stay event-driven, so pure transit gains no latency.

## Other workloads

CPU seconds of all relays, release / inline at 3 ms:

| Workload | Pairs |
| --- | --- |
| 5 fps | 79 / 52, 71 / 49, 73 / 49 |
| Quarter herd | 103 / 87, 104 / 88 |
| Small frames | 52 / 45, 52 / 46, 50 / 46; earlier 52 / 53 in a run whose nodes left inline operation |
| Small frames with inline operation disabled | 52 / 59, 52 / 61, 50 / 64 under the profiler; 53 / 64, 51 / 58, 52 / 60 without it |
| Half, with a connection per client, 24 s | 64 / 47, 66 / 47, 67 / 49 |
| Idle, percent of a core per relay | 1.26 / 1.23, 1.15 / 1.18, 1.10 / 1.23 |

**A miss.** A node whose small frames need more than 85% of a core keeps its threads, and by the fourth row it then costs about 15% more
than in the release. The profile shows the mailboxes between the shards, the flow and watermark timers, and no single cause.
Prefetching for groups of due timers, and the codec configuration's reference count, took `StreamTable::advance_time`, `MediaIngest::advance_time`
and `build_frame` from 1.3, 1.1 and 1.6% of the samples to 0.5% or less each. The release of shared pointers rose
by about 1 point, and the totals showed no gain.

## Wrong guesses

- Viewers per core in the long tail seemed to have fallen by 30% (2,116 to 1,465). A single site now stores its recordings, and the benchmark had left
  recording on. Without it, the release and this version gave 2,712 / 2,760 and 2,477 / 2,326; hot streams 2,139 / 2,105 and 5,229 / 5,263.
- One testbed start in five failed on a port in use. The shards' 16 ephemeral ports per relay were blamed, and they are now taken at first use. But
  the release failed too, less often: the ephemeral range of those VMs overlaps the testbed's ports, which the default range does not.

## What is left

Of the remaining time, 33% is TCP writes, of which 12 points wake the load generator through loopback; 11% is UDP, 5% AES-GCM, 3% the sleep, and 32% the
relay's own code, in which no function exceeds 1.1%.

## A control thread that waits for a core

Waits for a CPU [did not count](overload-control.md#steps) as load, because more threads only add to them on a full machine. So a control thread on a contended core kept its workers although other cores were free.

| Option | Verdict |
| --- | --- |
| Count the idle time of `/proc/stat` | Not built: cores that run only tasks of idle priority look busy, and that was the observed case. |
| **The waits count unless the worker threads have waited too** | Chosen. On a full machine it costs about 500 ms with threads every 10 s; we did not measure that. |

We pinned the control thread of a relay with 2,000 viewers to one core, at nice 0, and ran four busy loops there for 16 s. Three seeds, alternating:

| | Longest stall, ms | Decodable |
| --- | --- | --- |
| Before: the relay shed, and its viewers left | 3,713; 4,557; 4,851 | 0.90; 0.89; 0.89 |
| After | 163; 152; 150 | 1; 1; 1 |

With ten loops, or with five times the bitrate on cores that other work filled, both versions stalled for 3 to 9 s. The shards still get threads only by CPU time, so a control thread that cannot even serve those sheds.
