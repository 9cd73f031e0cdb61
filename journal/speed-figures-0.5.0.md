# Measuring the speed work of 0.5.0

The targets at full size are missed. Of the regressions from 0.3.1, the CPU time of recording remains.

## Method

We built `76a8e61a` and 0.4.0 (`1d7ad64a`) with the release preset on a 32-core AMD EPYC VM that ran nothing else, and alternated them three times, the older one first. Each turn ran every workload once, with seed 1, 2 or 3 where it has one.
There was no warm-up, and no run is omitted. Later commits were not measured. *Steal* is the share of the VM's processor time that its host withheld during a workload; it was at most 0.1% where the tables omit it.

| Workload | Command | Baseline |
| --- | --- | --- |
| Trunk failure | `zephyr run` of [that scenario](trunk-failure.md), which is not in the repository: 24 relays, 24,110 streams and 51,200 viewers for 30 s, with the failure at 24 s | 0.4.0 |
| 360 relays | `pause_recovery.py --nodes 360 --seeds N` | 0.4.0 |
| Phones | `zephyr run` of `phones.toml` with a connection per client; `egress_gbps` times `decodable_ratio` and the duration, over `relay_cpu_s` | 0.4.0 |
| Hung site | `edge_failover.py --case hang --seed N` | 0.4.0 |
| TLS admission | `compare_servers.py --duration-s 4 --workload hot-110ms-flv-tls --ramp-s 10 --viewers 1000`, and 2000 | 0.3.1 |
| RTMP long tail | `compare_servers.py --duration-s 4 --workload long-tail-110ms` | 0.3.1 |
| Transit | The recorded row of `compare_transit.py --duration-s 4 --path veth`, without the peers | 0.3.1 |
| Recording | `zephyr run benchmarks/storage/recording.toml --shared-connections` | 0.3.1 |

0.4.0 ran with its own testbed and client library, and the relay of 0.3.1 (`f418d12`) with those of `76a8e61a`. The two TLS workloads and the long tail ran at the same time, on ten cores each; the others ran alone.

## Targets

Medians and ranges. Where the ranges overlap, three runs do not establish a difference.

| Figure | Baseline | 0.5.0 | Target | Result |
| --- | --- | --- | --- | --- |
| Trunk failure: relay CPU, s | 217 (184-239) | 178 (168-219) | Half | **Missed** |
| Decodable, % | 97.7 (95.2-99.8) | 98.7 (95.0-99.998) | 99.99 | **Missed** in two runs |
| Runs that broke `deadline`; `stall` | 2; 1 | 2; 1 | None | **Missed** |
| 360 relays: on time before the pause, % | 4 (1-18) | 37 (33-95) | 99.9 | **Missed** |
| Cores then | Saturated | About 20 | 16 | **Missed** |
| Recovery | None in 12 s | None in 12 s | 2 s | **Missed** |
| Phones: Gbit/s per relay core | 2.99 (2.93-3.53) | 3.48 (3.28-3.52) | 1.5 times | **Missed** |
| Hung site: longest stall, ms | 611 (574-637) | 568 (567-595) | 500 | **Missed** |
| TLS viewers admitted, of 1,000 | 869 (569-977) | 1,000 | At least 0.3.1 | Met |
| RTMP long tail, viewers per core | 2,703 (2,632-3,053) | 3,101 (2,941-3,175) | At least 0.3.1 | Met |
| Recorded transit, Gbit/s per core | 2.46 (1.95-2.63) | 2.54 (2.43-2.64) | At least 0.3.1 | Met by the median, within the noise |
| Recording: relay CPU, s | 59 (59-72) | 62 (61-67) | At most 0.3.1 | **Missed** by 6% at the median |
| `ack_ms_p99`, s | 4.1 (2.2-4.3) | 2.1 (1.0-3.2) | At most 0.3.1 | Met |

What stands in the way is measured in the entries on [the trunk's CPU time](cold-stream-state.md#what-stands-in-the-way) and [its losses](trunk-failure.md#real-relays), [360 relays](link-state-cost.md#what-stands-in-the-way),
[phones](phone-cost.md#the-attempt-at-15-times-040), [the hung site](hang-failover-legs.md) and [recording](recording-cost.md#what-remains).

## Every run

Cells list the first, second and third run.

### Trunk failure

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Relay CPU, s | 238.6; 184.1; 216.6 | 178.0; 219.3; 168.1 |
| Cores in the busiest second | 14.9; 11.2; 15.5 | 12.6; 15.9; 11.3 |
| On time, % | 98.641; 99.982; 99.659 | 99.761; 99.079; 100.000 |
| Decodable, % | 95.237; 99.810; 97.701 | 98.701; 95.019; 99.998 |
| Longest stall, ms | 1,307; 512; 690 | 878; 1,237; 477 |
| Violations of `deadline` | 373; 0; 65 | 33; 191; 0 |
| Violations of `stall` | 5,177; 0; 0 | 0; 186; 0 |
| Latency p50 / p99, ms | 150 / 433; 127 / 399; 146 / 434 | 124 / 424; 140 / 455; 118 / 401 |
| Steal, % | 1.3; 0.0; 0.2 | 0.1; 0.7; 0.0 |

No frame was late, and the harness kept up. For each version, CPU time and losses rise with the steal, and only the run without any kept every promise. Those two runs differ by 9% in CPU time, so the medians' 18% may overstate the gain.

### 360 relays

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| On time from 6 to 11 s, before the pause at 12 s, % | 1.1; 17.8; 4.1 | 33.3; 37.3; 95.3 |
| On time from 16 to 25 s, % | 2.2; 1.6; 0.2 | 1.3; 4.9; 51.8 |
| Reported cores from 7 to 12 s | 45.7; 73.0; 87.7 | 20.0; 39.0; 19.8 |
| `relay_cores` of the whole run | 37.0; 33.2; 41.6 | 24.0; 22.5; 22.6 |
| `waiting_threads` | 491; 407; 560 | 165; 134; 118 |
| Steal, % | 6.4; 0.7; 1.5 | 1.7; 2.4; 0.4 |

**The cores are overstated,** and those above 32 are impossible. The testbed counts each sample of the CPU time as one second, however late it is taken. Every run had a sample of about 100 CPU seconds or more.
[The smaller proxy](link-state-cost.md) was on time before the pause and recovered in 2 to 3 s, which did not carry over to the full size.

### Phones

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Gbit/s per relay core | 2.99; 3.53; 2.93 | 3.28; 3.48; 3.52 |
| Relay CPU, s | 166.6; 153.5; 170.0 | 151.2; 155.7; 141.2 |
| Latency p50 / p99, ms | 118 / 240; 116 / 232; 121 / 238 | 118 / 242; 116 / 232; 121 / 238 |
| Join p95, ms | 278; 290; 282 | 286; 291; 284 |
| Longest stall, ms | 266; 209; 195 | 256; 298; 209 |

All runs were 100.000% decodable and kept every promise.

### Hung site

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| `edge_failover_stall_ms` | 574; 637; 611 | 567; 568; 595 |
| Wait for a picture: p50, ms | 338; 358; 357 | 332; 329; 345 |
| p90, ms | 410; 489; 448 | 448; 382; 461 |
| Longest, ms | 647; 647; 619 | **675; 667; 649** |
| Decodable, % | 99.24; 98.75; 99.15 | 99.45; 99.64; 99.23 |
| Relay CPU, s | 45.6; 54.3; 52.3 | 43.7; 41.8; 43.7 |

All runs kept every promise, and no frame was late or unreported.

### Beside 0.3.1

| | 0.3.1 | 0.5.0 |
| --- | --- | --- |
| TLS, admitted of 1,000 | 869; 569; 977 | 1,000; 1,000; 1,000 |
| Viewers per core | 1,609; 1,581; 1,492 | 1,667; 1,667; 1,794 |
| TLS, admitted of 2,000 | 634; 475; 488 | 2,000; 2,000; 2,000 |
| Delay p99, ms | 112; 110; 110 | **215; 237; 211** |
| RTMP long tail, viewers per core | 3,053; 2,703; 2,632 | 3,101; 3,175; 2,941 |
| KB per viewer | 58; 57; 58 | **141; 139; 139** |
| Transit, Gbit/s per core | 2.63; 1.95; 2.46 | 2.43; 2.54; 2.64 |
| Delay p50, ms | 6.2; 5.0; 5.7 | **7.1; 6.8; 6.7** |
| Recording: relay CPU, s | 58.7; 71.9; 58.7 | 62.1; 66.7; 61.4 |
| `ack_ms_p99` | 4,265; 2,222; 4,072 | 3,249; 2,110; 999 |
| The link emulator fell behind | No; yes; no | Yes; yes; yes |

Every admitted viewer was on time, and transit lost nothing. The 2,000 TLS viewers take the worker's whole core, which leaves it no reserve. The recordings kept every promise, and no segment stayed unacknowledged.
We did not examine why the emulator fell behind more often, or the longer delay of transit.

## After the last large fixes: `0d127c44`

About 10,000 lines of fixes followed `76a8e61a`, among them a new path assessment, shedding and client failover. We repeated five workloads beside 0.4.0 to find regressions. The host took much time in the first two turns, and none in the third.

| | 0.4.0 | `0d127c44` |
| --- | --- | --- |
| Trunk failure: relay CPU, s | 230; 243; 172 | 208; 206; 166 |
| Decodable, % | 94.96; 94.80; 99.905 | 94.33; **87.64**; 100.000 |
| Longest stall, ms | 1,118; 1,059; 581 | 1,314; **2,335**; 474 |
| Violations of `deadline` | 240; 253; 0 | 216; **570**; 0 |
| Violations of `stall` | 1; 9; 0 | **588; 14,112**; 0 |
| Path changes per stream | 1.11; 1.12; 1.10 | 1.13; **1.56**; 1.11 |
| Steal, % | 0.8; 4.1; 0.0 | 1.2; 2.5; 0.0 |
| 360 relays: on time before the pause, % | 0.5; 0.4; 49.2 | 29.8; 18.5; 100.0 |
| On time from 16 to 25 s, % | 0.3; 0.0; 1.5 | 0.3; 0.0; 20.1 |
| Steal, % | 1.1; 7.7; 0.0 | 3.9; 3.9; 0.0 |
| Phones: Gbit/s per relay core | 3.21; 3.11; 3.43 | 3.20; 3.58; 3.63 |
| Steal, % | 0.1; 1.0; 0.0 | 0.3; 0.1; 0.0 |
| Hung site: longest stall, ms | 652; 861; 522 | 550; 515; 509 |
| Recording: relay CPU, s | 73; 65; 67 | 61; 56; 61 |
| `ack_ms_p99`, s | 3.9; 11.6; 3.2 | 5.5; 4.8; 4.7 |

### Was the trunk's failure a regression?

The second run was the worst that we had seen, and its streams had moved twice. We suspected the new path assessment. Steal cannot be ordered, so we confined the whole run to fewer cores with `taskset`, and alternated the builds before and after the fixes with seeds 1 to 4.
The wait is that of the relays' threads for a core in the two seconds after the failure.

| | `76a8e61a` | `e7649c63` |
| --- | --- | --- |
| 18 cores: decodable, % | 99.4; 93.6; 91.8; 89.2 | 99.5; 92.4; 93.5; 89.7 |
| Wait, s | 7; 16; 15; 19 | 7; 17; 14; 18 |
| Violations of `stall` | 0; 2,755; 4,675; 10,100 | 0; 516; 557; 13,169 |
| Longest stall, ms | 631; 1,525; 2,068; 2,245 | 541; 1,664; 1,570; 3,587 |
| 14 cores: decodable, % | 92.5; 86.4; 79.8; 86.6 | 90.0; 91.2; 88.1; 78.6 |
| Wait, s | 19; 23; 32; 26 | 26; 15; 25; 36 |
| Violations of `stall` | 81; 41,694; 67,171; 30,394 | 9,282; 8,301; 17,256; 66,869 |
| Longest stall, ms | 1,829; 6,295; 6,147; 6,183 | 3,624; 1,779; 2,948; 6,145 |
| Path changes per stream, all runs | 1.07-1.28 | 1.06-1.25 |

**These runs show no regression.** In both builds the loss follows the wait. Packets expire in the channels' queues, and from a wait of about 20 s the relays also shed. The 1.56 path changes did not recur, so their cause is unknown; a paused VM may act otherwise than a shortage of cores.
