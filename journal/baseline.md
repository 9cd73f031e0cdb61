# Baseline

Later versions are measured against commit `813c6cca266b43d4a8feef9e0b9989761cc70a0c`, the first in which
`zephyr run` carried a whole scenario. It already had hybrid recovery, local repair and quorum
sessions, because the modules were written side by side; it had no optimization guided by a profile.

```sh
zephyr run scenarios/steady.toml --set record.enabled=false --report report.json
```

Three runs with seed 1 on an otherwise idle VM with 32 AMD EPYC cores, on a shared host. Every promise
held in each, and the harness was not saturated.

| Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `on_time_ratio` | 0.9999998 | 0.9999998 | 1 |
| `decodable_ratio` | 0.999994 | 0.999990 | 1 |
| `latency_ms` p50 / p99 / max | 87 / 327 / 475 | 88 / 319 / 475 | 87 / 312 / 472 |
| `max_stall_ms` / `max_freeze_ms` | 422 / 1,416 | 405 / 1,777 | 410 / 410 |
| `join_ms` p50 / p95 | 31 / 503 | 26 / 561 | 26 / 594 |
| `battle_skew_ms.p99` | 0.7 | 1.0 | 1.1 |
| `overhead_ratio` | 0.324 | 0.328 | 0.331 |
| `home_directory_messages` | 24 | 25 | 24 |
| `egress_gbps` | 11.67 | 11.65 | 11.65 |
| `relay_cpu_s` | 344 | 416 | 334 |
| `relay_max_rss_mb` | 78 | 81 | 78 |
| Decodable viewer Gbit/s per relay core | 2.04 | 1.68 | 2.09 |

The last row is `egress_gbps * decodable_ratio * 60 / relay_cpu_s`. Run 2 cost 20% more CPU for the
same work while the host kept the VM's cores waiting for 395 s, against 159 s and 69 s. Differences of
that size between single runs therefore mean nothing, and versions have to alternate.

We expected the first whole run to fail in many places, since eight modules met in it for the first
time. It did not: each had been tested against a seeded model of its neighbors. What stood out was the
overhead of 33% on the busiest link, although no link loses more than 2%.

## Final scenario runs

Commit `18d9b4f` on a fresh VM with 32 AMD EPYC cores that ran nothing else, grouped as
[results.md](../docs/results.md) says. Each scenario ran once per seed. Cells are seeds 1 / 2 / 3.
The host kept the cores waiting for 57 / 121 / 29 s over each seed's runs.

| Scenario | Exit code | `on_time_ratio` | `decodable_ratio` | `max_stall_ms` | `max_freeze_ms` | `relay_cpu_s` | `relay_wait_s` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 0 / 0 / 0 | 1 / 1 / 1 | 1 / 1 / 1 | 406 / 403 / 408 | 406 / 403 / 408 | 298 / 294 / 276 | 149 / 149 / 139 |
| `herd` | **2** / 0 / 0 | **0.985197** / 0.999897 / 0.9999999 | 0.959287 / 0.998897 / 0.999999 | **1,738** / 544 / 463 | 5,518 / 1,987 / 1,569 | 1,002 / 957 / 994 | 437 / 453 / 394 |
| `celebrity` | 0 / 0 / 0 | 1 / 1 / 1 | 1 / 1 / 1 | 303 / 300 / 311 | 303 / 300 / 311 | 501 / 502 / 473 | 397 / 409 / 350 |
| `long-haul` | 0 / 0 / 0 | 1 / 1 / 1 | 1 / 1 / 1 | 314 / 317 / 313 | 314 / 317 / 313 | 118 / 126 / 114 | 49 / 51 / 47 |
| `transit-failure` | 0 / 0 / 0 | 1 / 1 / 0.999999 | 1 / 1 / 0.999974 | 346 / 341 / 438 | 346 / 341 / **1,237** | 235 / 255 / 231 | 122 / 131 / 120 |
| `gray-failures` | 0 / 0 / 0 | 0.999987 / 0.999992 / 0.999978 | 0.999701 / 0.999726 / 0.999442 | 487 / 473 / 449 | 2,272 / 2,139 / 2,008 | 283 / 287 / 282 | 161 / 152 / 155 |
| `site-loss` | 0 / 0 / 0 | 0.999951 / 0.999942 / 0.999887 | 0.999630 / 0.999498 / 0.999216 | 369 / 370 / 301 | 369 / 370 / 301 | 172 / 176 / 173 | 99 / 96 / 98 |
| `publisher-switch` | 0 / 0 / 0 | 1 / 1 / 1 | 1 / 1 / 1 | 384 / 289 / 291 | 384 / 289 / 291 | 192 / 186 / 186 | 125 / 115 / 121 |

| Scenario | Figure | Seeds 1 / 2 / 3 |
| --- | --- | --- |
| `steady` | `join_ms.p95`; `battle_skew_ms.p99` | 524 / 578 / 442; 0.9 / 0.9 / 1.2 |
| | `segments.ack_ms_p99`; `latency_ms.p99` | 397 / 369 / 370; 322 / 311 / 310 |
| | `egress_gbps`; decodable Gbit/s per relay core | 11.64 / 12.83 / 11.69; 2.34 / 2.62 / 2.54 |
| | `overhead_ratio`; `relay_max_rss_mb` | 0.331 / 0.326 / 0.295; 115 / 116 / 115 |
| `herd` | Frames not on time, sent at 22-26 s; at 55 s | 480,502 / 12 / 0; 42,249 / 3,625 / 3 |
| | `deadline`; `stall` violations | 10,361 / 0 / 0; 11,450 / 0 / 0 |
| `celebrity` | `home_directory_messages`; `join_ms.p95` | 27 / 26 / 24; 790 / 887 / 829 |
| `long-haul` | `overhead_ratio` | 0.1701 / 0.1699 / 0.1700 |
| `gray-failures` | Frames not on time; of these, at the capacity drop | 40 / 26 / 67; 35 / 26 / 67 |
| `site-loss` | `edge_failover_stall_ms` | 581 / 547 / 604 |
| `publisher-switch` | `reconnect_ms.p50`; `reconnect_ms.max` | 167 / 167 / 165; 709 / 693 / 674 |
| | `segments.ack_ms_p99` | 1,657 / 1,511 / 1,547 |

We expected an idle machine to be enough for `herd`. Seed 1 shows that it is not always.
