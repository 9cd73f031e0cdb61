# Measuring the speed work of 0.5.0

The targets at full size are missed. On a quiet host the failure of a trunk now keeps every promise, and leaves a tenth as many frames undecodable as with 0.4.0, or fewer. Phones and a hung site do not differ from 0.4.0 beyond the noise.

## Method

We built both versions with the release preset on a 32-core AMD EPYC VM that ran nothing else, and alternated them three times, the older one first. Each turn ran every workload once, with seed 1, 2 or 3 where it has one.
There was no warm-up, and no run is omitted. *Steal* is the share of the VM's processor time that its host withheld during a workload; it was at most 0.1% where the tables omit it. Each set had another VM.

| Set | Build | Workloads |
| --- | --- | --- |
| [Final](#targets) | `40db6efc`. The nine later commits that change the code were measured only [at scale](scale-runs-0.5.0.md). | The five with 0.4.0 (`1d7ad64a`) as their baseline |
| [Second](#after-the-last-large-fixes-0d127c44) | `0d127c44` | The same |
| [First](#before-the-last-large-fixes-76a8e61a) | `76a8e61a` | All |

| Workload | Command | Baseline |
| --- | --- | --- |
| Trunk failure | `zephyr run` of [that scenario](trunk-failure.md), which is not in the repository: 24 relays, 24,110 streams and 51,200 viewers for 30 s, with the failure at 24 s | 0.4.0 |
| 360 relays | `pause_recovery.py --nodes 360 --seeds N` | 0.4.0 |
| Phones | `zephyr run` of `phones.toml` with a connection per client; `egress_gbps` times `decodable_ratio` and the duration, over `relay_cpu_s` | 0.4.0 |
| Hung site | `edge_failover.py --case hang --seed N` | 0.4.0 |
| TLS admission | `compare_servers.py --duration-s 4 --workload hot-110ms-flv-tls --ramp-s 10 --viewers 1000`, and 2000 | 0.3.1 |
| RTMP long tail | `compare_servers.py --duration-s 4 --workload long-tail-110ms` | 0.3.1 |
| Transit | The recorded row of `compare_transit.py --duration-s 4 --path veth`, without the peers | 0.3.1 |
| Recording | `zephyr run benchmarks/storage/recording.toml --shared-connections` | 0.4.0; 0.3.1 in the first set |

0.4.0 ran with its own testbed and client library, and the relay of 0.3.1 (`f418d12`) with those of `76a8e61a`. The two TLS workloads and the long tail ran at the same time, on ten cores each; the others ran alone.

## Targets

Medians and ranges of the final set. Where the ranges overlap, three runs do not establish a difference.

| Figure | 0.4.0 | `40db6efc` | Target | Result |
| --- | --- | --- | --- | --- |
| Trunk failure: relay CPU, s | 182 (177-187) | 172 (162-176) | Half | **Missed** |
| Decodable, % | 99.78 (99.76-99.90) | 99.993 (99.979-100.000) | 99.99 | **Missed** in one run |
| Runs that broke a promise | None | None | None | Met without steal; **missed** in [both runs with steal](#after-the-last-large-fixes-0d127c44) |
| 360 relays: on time before the pause, % | 34 (22-53) | 84 (76-95) | 99.9 | **Missed** |
| Cores then | Not measurable | 21 (20-21) | 16 | **Missed** |
| Recovery | None in 12 s | None in 12 s | 2 s | **Missed** |
| Phones: Gbit/s per relay core | 3.49 (3.14-3.64) | 3.44 (3.42-3.60) | 1.5 times | **Missed** |
| Hung site: longest stall, ms | 562 (551-564) | 580 (492-647) | 500 | **Missed** in two runs |
| Recording: relay CPU, s | 65 (61-72) | 57 (57-58) | At most 0.3.1 | Not compared again |
| `ack_ms_p99`, s | 11.4 (4.3-11.7) | 4.7 (4.7-4.8) | At most 0.3.1 | Not compared again |

The targets that refer to 0.3.1 were checked only [in the first set](#before-the-last-large-fixes-76a8e61a), which met all but the CPU time of recording.

What stands in the way is measured in the entries on [the trunk's CPU time](cold-stream-state.md#what-stands-in-the-way) and [its losses](trunk-failure.md#real-relays), [360 relays](link-state-cost.md#what-stands-in-the-way),
[phones](phone-cost.md#the-attempt-at-15-times-040), [the hung site](hang-failover-legs.md) and [recording](recording-cost.md#what-remains).

## Every run

Cells list the first, second and third run of the final set. No relay crashed.

### Trunk failure

| | 0.4.0 | `40db6efc` |
| --- | --- | --- |
| Relay CPU, s | 186.8; 176.9; 182.3 | 171.9; 175.8; 161.9 |
| Cores in the busiest second | 10.8; 10.9; 11.2 | 11.8; 11.3; 11.2 |
| On time, % | 99.993; 99.989; 99.979 | 99.999; 99.998; 100.000 |
| Decodable, % | 99.897; 99.780; 99.758 | 99.993; 99.979; 100.000 |
| Longest stall, ms | 593; 515; 582 | 543; 514; 476 |
| Latency p50 / p99, ms | 131 / 388; 119 / 401; 128 / 399 | 116 / 403; 120 / 400; 116 / 401 |

All runs kept every promise, and the harness kept up. The gain over the earlier sets is mostly the quiet host's, since 0.4.0 shares it. **The busiest second is no cheaper than with 0.4.0.**

### 360 relays

| | 0.4.0 | `40db6efc` |
| --- | --- | --- |
| On time from 6 to 11 s, before the pause at 12 s, % | 52.7; 21.8; 34.1 | 83.7; 76.0; 95.4 |
| On time from 16 to 25 s, % | 1.4; 2.2; 1.0 | **0.5; 0.2; 0.1** |
| Cores from 7 to 12 s | Not measurable | 20.7; 21.2; 20.0 |
| Late frames | 16; 0; 30 | 1; 0; 10 |
| Unreported frames, thousands | 329; 315; 433 | 91; 67; 41 |
| Steal, % | 0.1; 0.1; 1.7 | 0.5; 0.2; 0.3 |

The harness was saturated in all runs, and all broke `deadline`, `stall` and `single_publisher`. We kept only the counts, so we did not check that the last are all reconnects over 2 s.
One run of each earlier set had begun to recover, to 52 and 20% from 16 to 25 s; none of these did.

The testbed of 0.4.0 [overstates the cores](bugs/bug-late-cpu-sample-overstates-cores.md), with up to 174 in a second. After the fix one second of each run still has 41 to 46, so single seconds of a saturated machine remain unreliable.

### Phones

| | 0.4.0 | `40db6efc` |
| --- | --- | --- |
| Gbit/s per relay core | 3.49; 3.64; 3.14 | 3.60; 3.44; 3.42 |
| Relay CPU, s | 142.2; 148.9; 158.6 | 138.3; 157.7; 145.7 |
| Latency p50 / p99, ms | 117 / 238; 116 / 233; 122 / 240 | 118 / 242; 116 / 233; 121 / 240 |
| Join p95, ms | 278; 289; 284 | 289; 294; 276 |
| Longest stall, ms | 283; 206; 214 | 263; 228; 288 |

All runs were 100.000% decodable and kept every promise.

### Hung site

| | 0.4.0 | `40db6efc` |
| --- | --- | --- |
| `edge_failover_stall_ms` | 564; 562; 551 | **580; 647**; 492 |
| Wait for a picture: p50, ms | 333; 342; 342 | 357; 350; 332 |
| p90, ms | 401; 444; 444 | 478; 496; 395 |
| Longest, ms | 634; 660; 630 | 674; 690; 573 |
| Decodable, % | 99.53; 99.26; 99.32 | **98.95; 98.85**; 99.66 |
| Relay CPU, s | 43.3; 43.5; 46.8 | 43.2; 47.8; 42.7 |

All runs kept every promise, and no frame was late or unreported. Two stalled for longer than these runs of 0.4.0 and the three of `0d127c44`, and the third for less; we did not trace that.

### Recording

| | 0.4.0 | `40db6efc` |
| --- | --- | --- |
| Relay CPU, s | 65.2; 71.6; 61.1 | 56.9; 58.1; 56.5 |
| `ack_ms_p99` | 11,449; 4,309; 11,734 | 4,721; 4,732; 4,798 |
| Peak memory of a relay, MB | 883; 524; 922 | 704; 668; 707 |
| The link emulator fell behind | No; yes; no | No; no; no |

All runs kept every promise, with a latency p99 of 52 ms, and no segment stayed unacknowledged. The first set's acknowledgements took 1.0 to 3.2 s. It had another VM and disk, so we cannot tell whether the fixes slowed them.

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

## Before the last large fixes: `76a8e61a`

| Figure | Baseline | `76a8e61a` | Target | Result |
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

### Trunk failure, first set

| | 0.4.0 | `76a8e61a` |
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

### 360 relays, first set

| | 0.4.0 | `76a8e61a` |
| --- | --- | --- |
| On time from 6 to 11 s, before the pause at 12 s, % | 1.1; 17.8; 4.1 | 33.3; 37.3; 95.3 |
| On time from 16 to 25 s, % | 2.2; 1.6; 0.2 | 1.3; 4.9; 51.8 |
| Reported cores from 7 to 12 s | 45.7; 73.0; 87.7 | 20.0; 39.0; 19.8 |
| `relay_cores` of the whole run | 37.0; 33.2; 41.6 | 24.0; 22.5; 22.6 |
| `waiting_threads` | 491; 407; 560 | 165; 134; 118 |
| Steal, % | 6.4; 0.7; 1.5 | 1.7; 2.4; 0.4 |

**The cores are overstated,** and those above 32 are impossible. The testbed counted each sample of the CPU time as one second, however late it was taken. Every run had a sample of about 100 CPU seconds or more.
[The smaller proxy](link-state-cost.md) was on time before the pause and recovered in 2 to 3 s, which did not carry over to the full size.

### Phones, first set

| | 0.4.0 | `76a8e61a` |
| --- | --- | --- |
| Gbit/s per relay core | 2.99; 3.53; 2.93 | 3.28; 3.48; 3.52 |
| Relay CPU, s | 166.6; 153.5; 170.0 | 151.2; 155.7; 141.2 |
| Latency p50 / p99, ms | 118 / 240; 116 / 232; 121 / 238 | 118 / 242; 116 / 232; 121 / 238 |
| Join p95, ms | 278; 290; 282 | 286; 291; 284 |
| Longest stall, ms | 266; 209; 195 | 256; 298; 209 |

All runs were 100.000% decodable and kept every promise.

### Hung site, first set

| | 0.4.0 | `76a8e61a` |
| --- | --- | --- |
| `edge_failover_stall_ms` | 574; 637; 611 | 567; 568; 595 |
| Wait for a picture: p50, ms | 338; 358; 357 | 332; 329; 345 |
| p90, ms | 410; 489; 448 | 448; 382; 461 |
| Longest, ms | 647; 647; 619 | **675; 667; 649** |
| Decodable, % | 99.24; 98.75; 99.15 | 99.45; 99.64; 99.23 |
| Relay CPU, s | 45.6; 54.3; 52.3 | 43.7; 41.8; 43.7 |

All runs kept every promise, and no frame was late or unreported.

### Beside 0.3.1

| | 0.3.1 | `76a8e61a` |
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
