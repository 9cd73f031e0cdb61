# Ablations, and a degraded link's capacity

**Problem.** `link`, `forwarding`, `routing` and `site` had 290 constants at 5e72855, and 304 after sharding and path MTU
discovery. Nobody knew which still gained anything. We count with

    git grep -E 'constexpr [^(=]*(=|\{)' COMMIT -- src/{link,forwarding,routing,site} | grep -vc 'if constexpr'

**Method.** `benchmarks/scenario_variants.py` writes six sites with random delays, losses and capacities, 94 uneven streams
and one kind of fault. `experiments/threshold-ablations.patch` neutralizes one threshold at a time in `overlay_simulation`.
Figures are the mean percentage of undecodable viewer-frames, and in brackets the seeds that got better and worse.
The simulator has no CPU limit, so it says nothing about thresholds that guard a starved host; those stay.

## Capacity

Three mechanisms decided it: each channel paced at its own estimate, `CapacityLimitTimer` undid that after 250 ms unless
the site advertised a bottleneck, and `LinkMonitor` kept a second estimate. The variants also showed a fault. Tail drop
is unfair, so one of nine channels measured very little, and streams that returned to it starved for 3 s on a link that was 20 to 50% used.

| Design | `thin` | `capacity3` | `narrow` | `narrow3` | `narrowstep` |
| --- | --- | --- | --- | --- | --- |
| Before | 0.68 | 3.6 | 20.2 | 25.3 | 48.3 |
| A: an unconfirmed limit ends with its queue; no timer (12 seeds) | Same | Same | | | |
| B: and channels share the site's sum; no estimate at the site (20 to 30 seeds; before: 0.70, 3.7, 25.1, 23.5, 48.3) | 0.08 | 3.3 | 28.4 | 27.7 | 47.4 |
| C: the only lasting estimate is the site's (`experiments/site-capacity-estimator.patch`) | | | 31.1 | 34.4 | 53.8 |
| D: B with the site's estimate, and a channel drains its queue at its own | 0.12 | 3.3 | 21.0 | 26.0 | 51.6 |
| E: D, but a channel without an estimate ignores the site's; chosen | 0.09 (13, 2) | 3.3 (17, 13) | 21.3 (10, 6) | 25.2 (8, 10) | 48.7 (13, 16) |

30 seeds unless stated. `thin` and `capacity3` drop a link between sites of three nodes for 9 s. The `narrow` kinds have no
alternate and a lasting drop; `narrowstep` has a step of loss and delay instead, which only resembles one. C to E include other deletions,
and C lacks the load's second average. E's longest stall falls from 833 to 483 ms in `thin`, and rises from 5.4 to 6.4 s in `narrow`,
where a third more frames are shed.

**We landed B, and had to repair it.** Every variant until then had an alternate. Without one, the estimates of
channels end one by one as streams move between them, the majority is lost, and the advertised capacity flips back to the
configured one. So the site's estimate stays. D then held a channel at a false estimate for 700 ms after it had disproved it.
The `narrow` kinds remain poor in every design: a fifth of the frames is lost while shedding searches.

## Thresholds

| Removed alone | Result | Verdict |
| --- | --- | --- |
| `min_spare_fraction` | `shed` 34.8 to 34.6 (20, 10); `full` unchanged | Deleted |
| `resident_move_factor` | `full` 0.59 to 0.53 (4, 2) | Deleted |
| `lossy_exit_delay` | `herd` 0.18 to 0.15 (5, 1); 3% more path changes | Deleted |
| `loss_detection_delay` | `herd` unchanged; on a short lossy link no loss either way, and 37 path changes instead of 131 | Deleted |
| `min_limit_bps` | `thin` 0.98 to 0.85 (3, 2); the channel has a floor of its own | Deleted |
| `retransmission_margin` | Nothing in 12 seeds of four kinds, but `shed` 35.0 to 36.4 (37, 63) | Kept |
| `load_time_constant` | `full` 0.59 to 0.33 (17, 6), so we deleted it; then `narrowstep` 48 to 54 (10, 20) | Restored |
| `LossBypass` | `herd` 0.18 to 0.01 (9, 3), but `capacity` 0.63 to 1.84 (6, 25) | Kept. It might do better if it required a queue; not tried. |
| `FrameIntervalEstimator` | Longest stall of `capacity` 474 to 559 ms; three unit tests | Kept: the watermark does not replace it |
| `min_repair_age` | `full` 0.59 to 0.86 (7, 17) | Kept |
| `shed_move_ratio` | `shed` 34.7 to 41.0 (1, 11) | Kept |
| `min_interval_bytes` | `capacity` 0.79 to 0.93 (0, 5) | Kept |
| `limit_hold_time` | Nothing with an alternate; design C gains 7 points in `narrow` from a hold | Kept |
| `min_return_gain`, its ratio, `free_loss_ratio` | Half as many path changes again in `noise` | Kept |
| `min_paced_loss_ratio` | `full` 0.59 to 0.42 (15, 6), but joins 24 ms slower at p95 | Kept |
| `peak_load_time_constant`, `elevated_loss_report_interval`, `max_hole_age`, `min_capacity_share` | Little, but unit tests show their cases | Kept |
| `max_storage_replay_ratio`, `min_retained_replay_interval`, `real_failure_duration`, `min_dropped_bytes`, `deep_queue_delay`, `significant_loss_change`, `max_unreported_rise` | Nothing, but the variants do not reach their cases | Kept |

Without an ablation, the two watermark intervals became one, and so did two timer resolutions; reference frames expire
by a timer queue instead of a periodic scan, and the frame interval lost its floor of 1 ms.

## Second round

`routing` and `site` went from 91 constants to 61, not counting those of stream affinity. The [shed controller](shed-histogram.md) accounts for 8. Simulated figures are
undecodable percent over 24 seeds.

| Change | Evidence |
| --- | --- |
| `CongestionDetector` and the omitted digests give way to a budget for costs that always applies | 90 relays on eight cores after a pause, on the same four VMs: recovery in 3, 1, 0, 3 s; with the detector in 2, 1, 0, 5 s; version 0.2 in 0 s. The unit test of a shared queue still drains. Not compared at 360 relays. |
| Keyframe requests are paced on every link, not only above 1% loss | With the spare capacity counted up to 100%: `full` 0.77 to 0.42, `narrow3` 41.5 to 35.9. That variant would starve a full link's requests, so the floor stays. |
| One curve for the cost of loss, and one margin for returning | See [the target time](path-cost.md). |
| Slow nodes: one lag threshold, and a load limit in proportion to the lag, in place of an exit threshold, a displacement factor, two loads and a timer | Unit tests and `test_sites.py` only; the simulator has no CPU limit. |
| One significance rule for a link's load, one threshold for a node's loads, one limit for the detour cache, no tolerances for a report's health, no expiry of channel reports | Not ablated singly. 5,600 simulator seeds pass. |
| `LossBypass` deleted | `narrow3` 35.9 to 16.6, but `thin` 0.03 to 2.2, and trunk failures lose up to 2.6% of a second. Kept. |
| It moves only the streams that the detours have room for | `narrow` 18.1 to 8.7, `narrow3` 40.3 to 20.5; `capacity`, `thin` and trunk failures unchanged. Chosen. It had moved a whole trunk to a link of 2 Mbit/s. |
| Only half of that room | `narrow` 6.7, but trunk failures stall up to 670 ms. Rejected. |

Still separate: the detectors of a full link in `link`, `LinkMonitor`'s estimate, and the two bypasses.

After the pause, the relays hardly lag (median 12 ms); the queue is in the emulator, so recovery follows the number of datagrams. Parity on thin channels was
1.1 times the media, against 0.1 in version 0.2. With 120 relays on eight cores, version 0.2 recovered in 1 s, and this one did not in 12 s, with or without the detector.
With that parity removed, 90 relays recovered within 2 s in ten runs of ten, and 120 still did not. We did not find the rest of the 15% of CPU time.

## Shared primitives

`TokenBucket` (GCRA, 8 bytes, so it can be atomic) replaced six rate limiters, `TimerQueue` five queues, and `Ewma` six
averages. Four simulated variants gave the same summary before and after. Not converted: the channel's pacer, whose tokens are
bytes at a rate that changes every 20 ms; the budgets that traffic refills, not time; queues whose entries carry a payload; and storage.
