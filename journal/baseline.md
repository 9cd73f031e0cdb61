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
