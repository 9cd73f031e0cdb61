# The whole job against the baseline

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
