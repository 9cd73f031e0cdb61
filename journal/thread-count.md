# When the shards get threads

## Problem

`herd` took 579 s of processor time against the release's 507, and 376 MB against 260. The time of each relay's threads showed where:

| Node of `herd`, percent of a core | Release | Inline | With shard threads |
| --- | --- | --- | --- |
| Ingest, `sin` | 40 | 34 | |
| Egress, `fra` | 70 | 70 | 97 |
| Egress, `lon` | 78 | | 102: control 13, workers 46, shards 43 |

The shards and the control part together needed about 40% of one thread, so no node should have had shard threads. Two causes:

- The shards' controller takes no samples during inline operation. Its first one afterward covered that whole period, workers included, and
  exceeded the threshold of 60%.
- The threads were merged only below 50% in sum. But small frames cost half as much again on separate threads, so the sum stayed above that.

We infer the same cause for the memory: frames are allocated by the thread of their shard, and the heap that they leave keeps its huge pages.

## Decision

The sample restarts when inline operation ends. One threshold, 75%, replaces three: a thread above it doubles the count, and the count
is halved when no merged thread would have exceeded it for 2 s. The cost of separate threads is the hysteresis, as for inline workers.
A burst no longer starts all 16 threads, each with a heap. In exchange, a sudden load that needs them waits 160 ms in place of 40.

Zen 3, one run each. The two changes were not measured apart.

| Run | Release | Before | After |
| --- | --- | --- | --- |
| `herd`, first 30 s: processor time in s; largest relay in MB | 166, 163; 254, 251 | 181; 360 | 144; 316 |
| All of `herd`, later, with stream affinity too | 506; 254 | | 416; 253 |
| `trunk`: the most streams with every frame decodable | | 6,000 | 6,400 |

## What did not help

`trunk` with 6,800 streams, which saturates that machine. The default gave 86% and 99.6% decodable.

| Variant | Decodable |
| --- | --- |
| Batches of 2 ms on every thread while the shards have threads | 73%, 91% |
| Doubling at 90%, and merging into the control thread below 110% | 86% |
| Both | 95% |

The second variant took an ingest relay from 120% of a core to 104%, but the runs differ by more than the variants do.
