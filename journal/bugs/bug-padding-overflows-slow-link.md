# Padding damaged the streams of a link that stays slow

**Found by** independent testing of [the capacity probe](bug-capacity-estimate-cannot-be-disproved.md).

**Cause.** The padding rose until a report showed a queue. At a round trip of 250 ms even a queue of 100 ms has overflowed by then, about every 2 s,
and retransmissions come too late. The estimate's own growth made the same mistake about every 9 s, as in 0.3.0: it rose to 35% above the capacity,
although standing queues showed that the link was full.

**Fix.** Padding starts only after a `PacketTrain`, which fits into the queue, has arrived much faster than the estimate. A standing queue takes back the estimate's growth.

Real processes, 16 Mbit/s in 20 streams on 10 Mbit/s with 125 ms of delay, for 36 s, one run each. Each cell has the delivered frames, those lost without being shed,
the 6 s windows in which a stream was complete, and the time from the capacity's return to the last gap.

| Build | Queue of 100 ms | Queue of 20 ms |
| --- | --- | --- |
| 0.3.0 | 9,336; 221; 28; over 9 s | 4,823; 2,842; 6; over 9 s |
| Padding alone | 8,818; 225; 2; 4.0 s | 5,046; 350; 2; 5.5 s |
| Fixed | 9,412; 0; 57; 3.7 s | 6,565; 9; 31; 3.7 s |

Rejected: doubling the pause between probes delayed the recovery, and trains alone left the overflows of the growth.

**Cost.** 3% of a degraded link, and 10 ms of delay for the packets behind a train. Where jitter hides a train's rate, the recovery starts after 10 s.

**Limit.** The sum of many channels' estimates is noisy. In the simulator, with 20 Mbit/s on 12 and 125 ms, sites of four nodes lost 9,898 viewer-frames without
shedding them, and delivered 129,667 (before: 30,866 and 88,954). Sites of two lost 4,611 and delivered 127,670 (before: 5,870 and 151,992); that varies by 20% with any change.

**Tests.** `LongDelayCapacityDropTest.PaddingDoesNotReduceDelivery` had 157,731 viewer-frames on time, and has 185,520. `SheddingChannelTest` covers one channel.
