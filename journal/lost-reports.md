# Lost reports postponed failure detection

**Problem.** `RarelySuspectsALinkWithFrequentLongBursts` measured 251 ms from a failure to `suspect`, against a limit of 250.
The first reaction, removing the reverse loss from the test, hid a real defect. If a burst takes the reports for the last
datagrams before a failure, a later report acknowledges them, and the timeouts started at its arrival.

**Options.** Measuring from the last report received would have accepted the delay. Instead, after a loss in the incoming
direction, the progress time is the arrival minus the report's `feedback_delay`, and never before the previous progress.
Without such a loss nothing changes, so a neighbor with a backlog is not suspected sooner. The wire format is the same.

| 40 seeds; 50 ms delay, 5% loss in 20 ms bursts, 60 s at 10 Mbit/s | Before | After |
| --- | --- | --- |
| Longest time to `suspect` | 266 ms | 236 ms |
| Seeds at or above 250 ms | 3 | 0 |
| False suspicions, all seeds (most in one) | 29 (3) | 29 (3) |

The original test is restored, and `LostReportsDoNotPostponeSuspicion` forces the case.
