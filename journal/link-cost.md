# Measuring the link cost and the latency of each pair

## Problem

`overhead_ratio` covers one link and counts detours as repair, so nobody knew what redundancy costs in total. The pooled
latency hides distant pairs, and leaves out lost frames.

## Decisions

- The total comes from the emulator, and the denominator from the clients' histories. The emulator sees only ciphertext
  and one type field, so it cannot tell a retransmission or a recording from media: the parts come from relay counters.
- Relays are asked before the end of the run, and forget a closed channel. Absolute counts would put the difference into one
  part, so the parts are proportions of the emulator's total.
- A lost frame is a sample above the deadline. A quantile that falls on one is null, not the latency of the survivors.
- A join ends when the viewer's first frame arrives; frames that were sent earlier came from a cache.
- Pair histograms have buckets of 1 ms. With 100 us, 8,100 pairs would take about 300 MB in each checker thread.
- The counters follow the record in history files of version 4, so versions 2 and 3 need no second field list.

The simulation shares the code, but has no edge workers, battles or publisher switches, and measures per node, not per viewer.

## Baseline

All simulated (`overlay_simulation`, seed 1), before the target time: the machine had a load of 40 to 100 on 24 cores.
`herd` ran with `--load-divisor 8` and `trunk` with 40. The simulation does not switch publishers, so the
partition in `publisher-switch` loses frames that a real run delivers.

| Scenario | Cost | Media | Recording | Detours | Headers | Feedback | Retransmission | Parity | Decodable % | Pairs over 350 ms at p99.9; worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 1.226 | 0.942 | 0.062 | 0.126 | 0.057 | 0.003 | 0.012 | 0.025 | 100.00 | 11 of 144; 449 |
| `long-haul` | 1.100 | 1.000 | 0.000 | 0.009 | 0.049 | 0.002 | 0.000 | 0.040 | 100.00 | 1 of 1; 416 |
| `bursts` | 1.355 | 1.000 | 0.000 | 0.098 | 0.056 | 0.004 | 0.031 | 0.167 | 98.17 | 1 of 2; lost |
| `transit-failure` | 1.094 | 1.000 | 0.000 | 0.027 | 0.053 | 0.003 | 0.003 | 0.008 | 100.00 | 4 of 98; 364 |
| `site-loss` | 1.122 | 0.772 | 0.251 | 0.033 | 0.055 | 0.004 | 0.004 | 0.004 | 100.00 | 5 of 121; 393 |
| `publisher-switch` | 1.178 | 0.657 | 0.427 | 0.023 | 0.059 | 0.003 | 0.003 | 0.008 | 89.23 | 11 of 11; lost |
| `celebrity` | 1.334 | 0.994 | 0.006 | 0.164 | 0.140 | 0.019 | 0.005 | 0.005 | 100.00 | 37 of 2581; 400 |
| `herd` | 1.536 | 1.000 | 0.000 | 0.409 | 0.108 | 0.013 | 0.002 | 0.004 | 100.00 | 3 of 8; 356 |
| `trunk` | 1.083 | 1.000 | 0.000 | 0.012 | 0.053 | 0.003 | 0.005 | 0.009 | 100.00 | 0 of 16; 201 |

In `steady`, detours cost three times as much as parity and retransmission together. What they consist of (longer paths, frames
for sites whose viewers have left, copies) has not been measured.
