# Relays that share a busy machine recover slowly (open)

**Found by** `benchmarks/pause_recovery.py`. One run each, seed 43, on six cores that other work shared:

| Relays | Version | Recovery, s | Cores | Waiting threads |
| --- | --- | --- | --- | --- |
| 67 | 0.2.0 | 1 | 3.6 | 24 |
| 67 | 0.3.0 | 1 | 4.0 | 32 |
| 67 | 0.3.1 | 2 | 4.0 | 35 |
| 92 | 0.2.0 | 1 | 3.8 | 13 |
| 92 | 0.3.1 | 10; about 2 in a second run | 4.6 | 37 |

No run collapsed for good. The run with 10 s shed no frame, so shedding did not cause its relapse.

**The cause is unknown, and no fix was tried.** Leads, with 92 relays:

- The links carried 3.7 times the media, against 2.6 with 0.2.0. Parity was 0.38 times the media, against 0.11.
  The emulator sent 56% of the packets over 20 ms late, against 5%.
- The relapse began 8 s after the start of the pause, which equals `standby_report_interval`. The traffic of all links rose from
  400 to 1,500 Mbit/s for a second. The second run, which sampled the metrics of 23 relays, had no relapse and no padding.
- In that run, the channels' media bytes doubled for 4 s after the pause, and `egress_dropped_packets_total` rose ten times as fast as before for 10 s.

**Test.** Only the benchmark shows it.
