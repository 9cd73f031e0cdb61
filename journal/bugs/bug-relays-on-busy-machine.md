# Relays that shared a busy machine collapsed

**Found by** `benchmarks/pause_recovery.py`. With 360 relays on 32 cores, or 92 on six, 0.2.0 was on time and recovered, whereas later versions lost frames even before the pause.

| 92 relays on six cores | 0.2.0 | Before | After |
| --- | --- | --- | --- |
| Cores of the control threads before any viewer joins, at about 650 wake-ups per relay and second | 3.1 | 4.1 | |
| Cores of all relays | 4.1 to 4.2 | 5.0 to 5.2 | 4.0 |
| Threads that wait for a CPU | 22 to 26 | 57 to 60 | 13 to 17 |
| Replays per relay in the worst second without a pause; it forwards about 800 packets | 6 | 3,100 | |
| Seconds until 99% are on time | 0 to 1 | 9, or never | 1 |

**Causes.**

- A relay woke for nearly every datagram as long as its own utilization was low, and since sharding each wake-up costs about 30% more. Together the relays took all CPU time, and delayed the link emulator.
- Such a delay made every channel suspect. Replays, detours, gateways and new channels multiplied the packets by six, which prolonged the delay.

**Fix.** The batch interval grows to 8 ms with a thread's wait for a CPU, so contention now lowers the load. That alone removed the collapse of 92 relays, but 120 still
had bursts of 2,200 replays per second. A suspect channel now stays in use while several links are overdue, which left about 300 at most with 108 relays.

An earlier attempt postponed the suspicion itself, and showed no gain on a machine whose other load hid the effect. Deferring only while another link is already suspect left a
factor of 2.0 in the test below.

**Cost.** Up to 8 ms per hop on a host that is short of CPUs. If two links of a node fail at once, local repair starts when one of them is down, at least 140 ms later than before.
The run of 360 relays was not repeated. 80 sites of one node on six cores behave as with 0.2.0.

**Tests.** `NetworkStallTest.StallOfAllLinksAddsLittleTraffic`: a stall of 120 ms multiplied the bytes of half a second by 2.7, and now by 1.3.
`RepairsTwoSimultaneousLinkFailures` bounds the cost. `BatchIntervalTest.GrowsOnlyWhileTheThreadWaitsForACpu`.

**Still open at full size.** One run of `benchmarks/pause_recovery.py --nodes 360 --seeds 43` saturated 32 cores, with 0% of the frames on time before the pause
and at most 1.1% after it.
