# A code across paths

## Problem

`bursts.toml` has three ocean links that each lose 5% in bursts of 20 ms. Real relays kept 94.7 to 98.9% of the frames decodable, at 1.60 to 1.64 times
the media bytes on those links. The target was 99.9% at 1.65. A late frame costs about 45 decodable ones, so at most 20 frames per million may be late: 8 in a run.
[No code on one path](sliding-window.md) gets there, and [copies on a second path](long-bursts.md) come too late.

## Choosing the design

`experiments/path-coding-model.cpp` sends equal symbols over those paths for 20,000 s and solves the equations exactly. Cells are late symbols per million.
Retransmission on each link is on unless stated; it is in time on the two faster paths.

| Parity per source | 0.2 | 0.3 | 0.4 | 0.5 | 0.7 | 1 | p99 at 0.4, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One path, sliding window | 672 | 361 | 213 | 122 | 42 | 13 | 380 |
| Sources on one path, parity on the other two | 504 | 180 | 58 | 9 | 1 | 0 | 326 |
| Three paths between the ends of the bursty hop | 4,124 | 1,088 | 247 | 37 | 6 | 0 | 334 |
| Three paths, blocks | 493 | 79 | 13 | 3 | 0 | 0 | 356 |
| The same without retransmission | 4,420 | 881 | 171 | 42 | 5 | 0 | 356 |
| Three paths, sliding window of 48 | 302 | 66 | 11 | 0 | 0 | 0 | 228 |
| The same without retransmission | 3,161 | 437 | 75 | 15 | 1 | 0 | 228 |
| Windows of 12, 24, 96 | 506, 378, 341 | 185, 72, 81 | 25, 10, 9 | 0 | 0 | 0 | 239, 218, 234 |
| **Sliding window, parity on the slowest path** | 358 | 39 | 5 | 0 | 0 | 0 | 239 |
| Two paths, sliding window | 195 | 53 | 11 | 4 | 0 | 0 | 270 |
| The same without retransmission | 7,324 | 1,849 | 473 | 148 | 18 | 2 | 270 |

- **Where.** Between the ends of the hop the detours lead backward, take 100 ms of the window and lose the retransmission. So the code runs from where the paths
  part to where they meet. It still covers the aggregate of all streams; a code per stream would be the row of 12 or worse.
- **Sliding window.** It loses as little as blocks and repairs 130 ms sooner. So the Reed-Solomon code of the links was not reused.
- **Retransmission** costs 9 points and is worth about as much parity. It stays because it also covers errors of the model.
- **Whole packets as sources.** Cutting a byte stream into equal symbols wastes no padding, but hides the routes, so local repair could not
  pass a dead decoder. Codes by size class pad 2 to 9%.

One formula fits the rows without retransmission, for one to three paths, within a factor of two: `residual = p/2 · exp(-1.5 z)` with
`z = (√x - √p)² / s`, where `x` is the share of parity and `s` the share of a window that a mean burst takes. The relay inverts it.

## What the first version got wrong

Decodable percent from `benchmarks/path_coding.py`, two or three seeds. One event costs 0.1 to 0.8 points, so small differences are weak evidence.

| Fault | Evidence | Change |
| --- | --- | --- |
| The loss estimate leaves out bursts over 60 ms as outages | Bursts of 40 ms got 10% parity and 94.7 | `BurstDurationEstimator`: 35% and 98.9 on that seed |
| Every path had the same mix | The slowest path's retransmissions are late | Sources first: 99.95, 99.70, 98.9 became 100, 100, 99.9, with less parity in the first |
| Coding up to 80% of a link, and never giving load back | `busy-links`: 93 against 95.6 without the code, links at 100% | 70%, an excess is given up gradually, no second attempt at the next site: 93.3 against 93.1 on other seeds |
| No code until two bursts had taken whole batches | 16 of 36 starts lost frames; real runs lost 50 and 58 | Probes' bursts count until disproved, and unknown paths count as the worst: 7 of 36 |
| A window's granularity was underrated | Bursts of 5 ms: 99.77 | Sampling term 0.2 to 0.45: 100 |

Wrong guesses: that fine size classes or a changing number of codes explained the gap to the model (a harness with the real encoder gave 24 to 32 late
frames per million for every variant; windows of 64 gave 26 for twice the work), and that stale delays caused the spread of the cost.

Counting unproven bursts has a price: in `steady.toml` the code runs for 3 of the first 7 s, which adds 0.6% to the link cost of a 30 s run and no latency.
It never ran in `long-haul` or `herd`.

## Bandwidth against decodable share

Real processes, 5% in bursts of 20 ms. Cost is IP bytes on the bursty links over media bytes. The one-path rows are from [sliding-window.md](sliding-window.md),
with 10 streams, and SRT with one; the others are `bursts.toml` on four hardware threads of a machine with a load average of 30 to 70.

| Design | Cost / decodable % |
| --- | --- |
| SRT; with FEC 20x10, 10x5, 5x4 | 1.12 / 40; 1.25 / 34, 1.44 / 36, 1.64 / 30 |
| One path, retransmission only | 1.15 / 94.8 |
| One path, blocks | 1.37 / 94.9, 1.52 / 97.7, 1.71 / 98.8 |
| One path, sliding window | 1.36 / 97.0, 1.51 / 97.9, 1.70 / 97.4 |
| One path, spaced parity | 1.43 / 98.2, 1.52 / 98.5, 1.70 / 99.5 |
| One path, a late copy | 2.21 / 96.7 |
| Interleaving and copies on a second path (before) | 1.63 / 98.8, 1.64 / 98.9 |
| Across paths, earlier versions, under 1.60 | 1.55 / 99.80, 1.56 / 99.74, 1.56 / 99.98, 1.58 / 99.78, 1.58 / 99.99, 1.59 / 99.96 |
| The same, from 1.60 | 1.62 / 99.66 (start), 1.64 / 99.95, 1.71 / 99.56 (start) |
| **Final code** | **Seeds 1 to 6: 1.65 / 99.97, 1.61 / 99.99, 1.70 / 100, 1.57 / 99.93, 1.57 / 99.86, 1.56 / 99.99** |
| Mean burst duration (below), same target | 1.56 / 99.40, 1.61 / 99.49, 1.61 / 99.72, 1.62 / 99.96, 1.63 / 99.16 |
| The same, target 5·10⁻⁶, load average up to 115 | 1.65 / 99.82, 1.63 / 99.40, 1.63 / 99.95 |

A sixth run with the mean burst duration broke `stall` when the harness stood still for over a second, and is inconclusive.
Simulated with 40 streams and an earlier estimator, eight seeds, as link cost over all links: 1.34 / 98.1, 1.44 / 99.72, 1.49 / 99.81, 1.57 / 99.95.

## A steadier estimate that lost

The cost varies from run to run, because the duration is estimated from the second moment of a few hundred bursts and advertised in steps of 12%.
`experiments/mean-burst-duration.patch` takes the mean excess over 5 ms, advertises steps of 3%, and gives up a link's excess load at once. Its cost stayed under 1.65, but
only two of eight real runs reached 99.9%, also at equal cost. We did not find which of the three changes did that, or whether the machine did, which was busier.
It was dropped because the decodable share matters more. The final code missed each of the two targets in one run of six.

The whole benchmark ran only with that patch, two seeds each. Its rows under 99.9% are the known weak cases: rare long bursts, trees, the start of a lossy link, and the moment of a failure.

| Scenario | Without the code | With it |
| --- | --- | --- |
| `three-paths` | 97.4 / 1.34 | 99.98 / 1.53 |
| `two-paths` | 97.6 / 1.32 | 99.90 / 1.71 |
| `one-path` | 98.0 / 1.21 | 97.99 / 1.21 |
| `one-stream` | 99.0 / 1.59 | 100.00 / 1.92 |
| `five-streams` | 99.9 / 1.38 | 100.00 / 1.66 |
| `unequal-delays` | 99.4 / 1.30 | 100.00 / 1.74 |
| `no-retransmission` | 78.7 / 1.21 | 99.53 / 1.86 |
| `unequal-capacities` | 94.9 / 1.29 | 99.92 / 1.62 |
| `busy-links` | 95.3 / 1.30 | 95.20 / 1.30 |
| `full-links` | 75.4 / 1.25 | 77.95 / 1.26 |
| `unequal-loss` | 99.5 / 1.27 | 99.42 / 1.58 |
| `slow-clean-path` | 98.2 / 1.26 | 100.00 / 1.87 |
| `longer-bursts` | 95.9 / 1.27 | 98.81 / 1.52 |
| `shorter-bursts` | 98.9 / 1.30 | 100.00 / 1.35 |
| `short-links` | 100.0 / 1.09 | 100.00 / 1.09 |
| `mid-path` | 98.5 / 1.30 | 100.00 / 1.36 |
| `multicast` | 98.1 / 1.39 | 99.39 / 2.34 |
| `three-sources` | 99.3 / 1.49 | 99.98 / 2.51 |
| `large-sites` | 93.5 / 1.36 | 100.00 / 1.73 |
| `link-failure` | 96.9 / 1.30 | 98.93 / 1.65 |
| `transit-failure` | 96.3 / 1.30 | 99.17 / 1.68 |
| `decoder-failure` | 80.9 / 1.24 | 99.90 / 1.79 |

## The bound

The cost is `1.17 + 1.07 r` for `r` parity per source: headers, retransmissions and the frames before a viewer's first keyframe are fixed. A cost of 1.5 leaves
`r = 0.31`, where even the ideal code has 39 late symbols per million, about 99.7% decodable. So 1.5 and 99.9% exclude each other on these paths. 1.65 leaves
`r = 0.45` and an ideal residual near 2 per million.

Real runs near 1.6 lost more than that, in rare events of 20 to 130 frames, any of which fails a run. Two that we looked at had a burst of over 100 ms on the parity's
path. The retransmissions should have repaired 95% of such an event. They have about 20 ms to spare, and their timeout grows with the wait for a CPU,
so we suspect that they are often late on a busy host; that is not verified. A timeout that knows the packet's due time is the next thing to try.

## Cost in CPU

In the simulator, 450 Mbit/s cost 0.4 of a core for encoder and decoder together, over half of it in GF(256) arithmetic that waits for memory. The eight real relays
used 130 s in place of 75, partly because four more of them carry traffic.

## Joins that lose their first keyframe

The `stall` violations of `bursts.toml` were viewers whose first keyframe was lost, from a publisher that takes no keyframe requests: they got gaps until the next
one, up to 4.1 s after subscribing. The [reference frames](reference-frames.md) now also serve them. The ingest node keeps a group of pictures while
keyframe requests arrive, which a waiting viewer repeats. With 600 joins, bursts of 40 ms and no code, the longest join fell from 4,081 to 3,318 ms
and the longest stall from 1,081 to 359 ms (one run each). Viewers that accept no decode-only frames still wait.
