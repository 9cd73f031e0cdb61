# The whole job against the baseline

## On a quiet machine

All 60 s of `steady.toml` with recording off, the [baseline](baseline.md) and commit 7f40a25 alternately, each
with its own harness. Every frame was on time and decodable. Each cell is baseline / 7f40a25.

| Seed | Gbit/s per relay core | `relay_cpu_s` | Latency p99, ms | Peak relay memory, MB | The VM's wait for its host, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 1.91 / 2.14 | 366 / 326 | 310 / 306 | 78 / 119 | 25 / up to 26 |
| 2 | 2.34 / 2.52 | 328 / 305 | 298 / 269 | 79 / 128 | 1 / up to 2 |
| 3 | 1.99 / 2.34 | 353 / 300 | 309 / 285 | 78 / 120 | 13 / up to 2 |

Each pair gains 8 to 18%, but the ranges overlap, and the host delayed the third baseline run more than its
counterpart. The undisturbed pair gives 8%. In a profile on a busy machine, a quarter of the relays' samples were
context switches and wake-ups, which only longer batches, and thus more latency, would remove.

## On a busy machine

`steady.toml` shortened to 30 s with recording off, the [baseline](baseline.md) and commit b521aff
alternately, each with its own harness. The figure is `egress_gbps * decodable_ratio * 30 / relay_cpu_s`.

| Seed | Baseline | b521aff | Decodable, baseline / b521aff |
| --- | --- | --- | --- |
| 1 | 1.46 | 1.37 | 0.796 / 0.751 |
| 2 | 1.87 | 2.25 | 0.903 / 0.99998 |
| 3 | 1.66 | 1.91 | 1 / 1 |

The machine had a load of 55 to over 100 on 32 cores. The first three runs were starved and broke the
deadline and stall promises, so only the third pair compares like with like: 15% more per core.

The edge's optimizations barely show here, and that is by design. In this scenario a worker is under 10%
busy, so it does not coalesce, and the load generator carries up to 64 viewers per connection, so no two
batches are equal. The core threads, which run the links, take 58% of the relays' CPU. The one change aimed at
this workload, a tick for lightly loaded workers, cost too much latency
([write-coalescing.md](write-coalescing.md)).

With 9,000 or 14,000 more viewers at one site on that machine, the backbone collapsed to 36-54% on time while
no edge refused anyone, and the busiest link's overhead reached 0.3 to 2.7. Core threads that waited for a
processor were the visible cause. Admission that watches the core thread was not built: refusing local viewers
does not lower a hub's transit load, and sends them to neighbors that then pull the same streams.

## The cost of the clock bounds, bypasses and expiry notices

Commits 13d698c and 339e856 alternately, on an otherwise idle VM, seeds 1 to 3. `herd` ran on f0e156e, whose source is the same.

| Figure | Before | After |
| --- | --- | --- |
| `steady` without recording, Gbit/s per core | 2.26, 2.66, 2.33 | 2.27, 2.62, 2.42 |
| `herd`, relay CPU in s | 524, 517, 525 | 534, 517, 532 |
| Transit on loopback, Gbit/s per core | 4.18, 4.18, 4.03 | 4.06, 4.03, 4.31 |

Only `herd` shows a cost, of up to 2%.

## The cost of reference frames, end sequences and the limits on link state

Commits d747c2c and 914dbee alternately, on an otherwise idle VM.

| Figure | Before | After |
| --- | --- | --- |
| `steady` without recording, seed 5, Gbit/s per core | 2.54, 2.50, 2.51, 2.45 | 2.37, 2.60, 2.50, 2.61 |
| `long-haul`, `transit-failure` and `gray-failures` side by side, seed 2, relay CPU in s | 636, 631, 632 | 635, 643, 640 |
| Viewer-frames that `gray-failures` lost, of 3 million | 1, 0, 0 | 7, 1, 3 |

The last row was not traced. One candidate is that a change of base delay is no longer advertised at once.

## Against version 0.2

Version 0.2 and the current code alternately, on an otherwise idle VM with 32 AMD EPYC cores (family 25, model 1).
`steady.toml` with recording off; each cell is 0.2 / current. With shared connections each version used its own harness for 60 s.
The other rows last 30 s, and use the current harness with `--load-threads 16` and, for 0.2, `--upgrade-from`. Every promise held.

| Clients | Seed | Gbit/s per relay core | `relay_cpu_s` | p50, ms | p99, ms | Decodable |
| --- | --- | --- | --- | --- | --- | --- |
| Shared connections | 11 | 2.61 / 4.01 | 285 / 184 | 72 / 77 | 242 / 220 | 0.999995 / 0.999995 |
| | 12 | 2.59 / 4.15 | 276 / 172 | 85 / 88 | 266 / 217 | 1 / 1 |
| | 13 | 2.68 / 4.34 | 283 / 175 | 79 / 83 | 263 / 213 | 1 / 1 |
| A connection each | 11 | 2.03 / 2.91 | 162 / 113 | 73 / 78 | 245 / 222 | 1 / 1 |
| | 12 | 1.67 / 2.77 | 192 / 116 | 141 / 89 | 387 / 221 | 0.9936 / 1 |
| | 13 | 2.08 / 3.09 | 163 / 109 | 79 / 83 | 272 / 214 | 1 / 1 |
| A TLS connection each | 11 | 1.26 / 1.32 | 263 / 248 | 76 / 74 | 265 / 220 | 0.99996 / 1 |
| | 12 | 1.20 / 1.32 | 265 / 242 | 86 / 88 | 272 / 224 | 0.9997 / 0.99996 |
| | 13 | 1.28 / 1.42 | 261 / 238 | 79 / 83 | 273 / 219 | 0.9995 / 1 |

The gain is 54 to 62% with shared connections, 43 to 49% with a connection each, and 5 to 10% with TLS. Without TLS the median latency
is 3 to 5 ms higher. Why TLS keeps so little of the gain was not profiled.

- The VM waited 511 s for its host during the three runs of 0.2 with seed 12, and under 3 s in every other group. The second of them saturated
  the harness, and is left out of the gain. The other two agree with the other seeds.
- All six TLS runs saturated the harness: a load generator thread was late by 204 to 263 ms. Sixteen threads is the most that the testbed
  derives on 32 cores; more were not tried. A stream's viewers share one thread, which is the suspected cause.

Two more comparisons ran on the same VM:

| Figure | Version 0.2 | Current |
| --- | --- | --- |
| `herd`, one pair: `relay_cpu_s`; largest relay, MB; p99, ms | 507; 260; 255 | 579; 376; 265 |
| `herd`: viewer-frames lost, of 35 million | 163 | 7 |
| `bursts`, seeds 1 to 3 side by side: decodable | 0.965, 0.974, 0.906 | 0.976, 0.975, 0.984 |
| `bursts`: longest stall, ms | 1,028, 411, 410 | 454, 356, 367 |
| `bursts`: `relay_cpu_s` | 98, 98, 100 | 78, 81, 86 |

`herd` cost 14% more, which [thread-count.md](thread-count.md) explains and removes; on another VM, slightly earlier code took 653 s. Seed 1 of `bursts` broke `stall` and `deadline` in
version 0.2, and also in one run of that earlier code (1,046 ms, 0.955 decodable).

## Link-time optimization, and what is left

With the last mile, parity by a loss model and the new shedding, `steady` gave 3.92 and 3.80 with seed 21, and 4.37 and 4.11 with seed 22;
version 0.2 gave 2.56 and 2.69. The median latency was 4 ms higher with the first seed, and within 2 ms with the second.

Those pairs were meant to compare link-time optimization, and seemed to show 3 to 6%. But the link had taken 0.3 s: `-fno-lto` had won, and
the two executables were the same. **Successive runs of one executable differ by that much.** So we ran both variants at once, on
the two halves of the machine, and swapped the halves:

| Seed | Without | With `experiments/link-time-optimization.patch` |
| --- | --- | --- |
| 31 | 2.87 | 2.93 |
| 32 | 3.22 | 3.32 |
| 33 | 3.24 | 3.28 |
| 34 | 3.21 | 3.26 |

These runs last 30 s, so the ramp weighs more. The gain is 1 to 3%, for 18 s on 32 cores at each link of the relay. It was left out.

The profile has no large part that is ours. TCP writes are 22%, of which 6 points wake the load generator; UDP is 13%; on Zen 3, AES-GCM is 12% and
Reed-Solomon 8%. Our own code is 35%, and no function of it exceeds 1%. One shard in place of 16 gave 3.18 against 3.07 and 3.10. Even without any of our own
code the figure would be about 6.2 (calculated), so 5.6 needs longer ticks, which the latency limit forbids.

## Version 0.3.1 against 0.3.0

Version 0.3.1 alternated with 0.3.0 on such a VM, in three pairs with one seed. Every promise held.

| Figure | 0.3.0 | 0.3.1 | Source of 0.3.1 |
| --- | --- | --- | --- |
| Gbit/s per relay core, seed 7 | 4.03 (3.97-4.10) | 3.85 and 4.16; 3.06 in a run that its host starved | `2d2e323` |
| `steady` with recording, seed 1: `relay_cpu_s` | 197 (192-199) | 201 (193-212) | `621fb57` |
| `herd`, seed 1: `relay_cpu_s` | 446 (437-464) | 458 (429-464) | `621fb57` |
| The same: `latency_ms.p99` | 289 (281-291) | 316 (310-321) | `621fb57` |
