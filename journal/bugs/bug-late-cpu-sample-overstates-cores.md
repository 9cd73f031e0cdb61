# A late sample overstated the relays' cores

Found while [measuring 360 relays](../speed-figures-0.5.0.md#360-relays-first-set), whose reports had up to 88 cores on a machine of 32.

**Cause.** The testbed sampled the relays' CPU time once per second, and counted each difference as one second. On a saturated machine a sample came seconds late, so its second
held the work of several, and the following ones too little. A late last sample also added time after the run's end to `relay_cpu_s`. `relay_wait_s` and the links' `mbps_by_second` had the same fault.

**Fix.** `CounterSeries` keeps the time of each sample, and interpolates the counter at whole seconds. A peak between two distant samples is spread evenly over them. No relay changes.
A first version had one series for all relays, and still reported 67 cores: one pass over 360 relays can itself take seconds. So each relay has its own series.
With that, one second of each such run still has 41 to 46 cores, where 0.4.0 has 109 to 174. We did not trace that remainder. The machines' `sent_mbps_by_second` and `received_mbps_by_second` are not interpolated.

**Test.** `CounterSeriesTest.LateSamplesDoNotChangeConstantRate`, which fails if each sample counts as one second.
