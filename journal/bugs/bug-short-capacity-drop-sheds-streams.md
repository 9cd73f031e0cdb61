# A capacity drop of 200 ms cost 2.5 s of frames

**Found by** a run of 300 relays, in which a site shed streams for 1.5 s after a host's stall, and then by a sweep of such episodes in the simulator.

**Cause.** A drop that overflows a short buffer leaves no queue whose end would disprove the estimate. That took a packet train every 333 ms, padding that grew for 0.3 s, and 300 ms of proof, so the estimate outlasted the second
after which the link sheds whole streams. Jitter of 12 ms hid most trains. A pause of a host's network alone reduced no capacity in 60 cases.

**Fix.** While media waits for the estimate, trains take 8% of the link instead of 3%, and they last 2.5 times the link's jitter. After a fast train the rate rises at once, by what a slow link could queue for 100 ms,
and the waiting media takes the place of padding. The proof is an excess of 60 ms, as before, so a larger excess needs less time.

| 20 streams, a round trip of 40 ms, a drop to 40% of the load | Seconds of frames lost, before; after | The limit's duration after the drop, s |
| --- | --- | --- |
| 200 ms | 2.4; 0.13 | 1.0; 0.4 |
| 700 ms | 2.5; 0.29 | 0.8; 0.2 |
| 400 ms, jitter of 12 ms | 4.2; 0.30 | 5.3; 0.5 |
| 1.5 s, jitter of 12 ms, three nodes | 7.3; 2.3 | 5.9; 0.5 |
| 700 ms at the host, with its buffer of 50 ms and that jitter | 2.6; 2.5 | 2.1; 0.6 |

**Cost.** Behind a shaper that lets trains pass, the first probe can queue or drop 100 ms of the link's traffic.

**Open.** The limit cannot end with the drop. Only traffic above it shows the recovery, and a safe probe takes a round trip for the train, another for the padding, and 120 ms without a queue:
280 ms in `KnownIssueEndsTheCapacityLimitOfAShortDropWithItsQueue`, which asks for 200. A drop that lasts, with that time, for over 1 s sheds streams until their next keyframes.

**Test.** `ShortCapacityDropTest`. The sweep lost up to 4.2 s of frames in its cases before the fix.
