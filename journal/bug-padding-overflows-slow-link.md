# Padding damages the streams of a link that stays slow (open)

**Found by** independent testing of [the capacity probe](bug-capacity-estimate-cannot-be-disproved.md).

**Cause.** The padding rises until a report shows a queue. At a round trip of 250 ms even a queue of 100 ms has overflowed by then, about every 2 s,
and retransmissions come too late. A smaller cause is the backlog term of `LinkMonitor::estimate_demand_ratio`: the drop saturates it, so a sufficient step of shedding is repeated.

Real processes, 16 Mbit/s in 20 streams on 10 Mbit/s with 125 ms of delay, for 36 s. Each cell has the delivered frames, and the 6 s windows in which a stream was complete.

| Build | Runs | Queue of 100 ms | Queue of 20 ms |
| --- | --- | --- | --- |
| 0.3.0 | 2 | 7,510 to 7,575; 28 to 29 | 5,063 to 5,081; 18 to 21 |
| Padding and backlog term | 1 | 6,613; 3 | 3,695; 5 |
| No backlog term | 1 | 6,941; 0 | 4,675; 10 |
| No padding | 1 | 7,184; 22 | 4,773; 12 |
| Neither | 1 | 7,698; 37 | 4,987; 16 |
| Packet train | 3 | 7,034 to 7,192; 20 to 26 | 4,817 to 5,455; 13 to 18 |
| Packet train, no backlog term | 3 | 7,535 to 7,657; 13 to 29 | 5,068 to 5,235; 18 to 21 |

**Attempts.** Doubling the pause between probes up to 8 s gave 6,917; 12 and 4,514; 8, and broke two cases of `CapacityDropTest`.

In the second attempt, padding started only after a packet train, of 10 ms at the site's estimate, had arrived at 1.3 times that estimate. Trains used 2% of a channel's rate,
media waited 10 ms after each, and their loss was not counted. With the backlog term disabled on degraded links, it passed the test below, but failed
`RestoresEveryStreamSoonAfterTheCapacityReturns` with two nodes per site and `DeliversTheKeptStreamsWhileTheCapacityStaysLow` at 125 ms. Those failures are not analyzed.

**Test.** `LongDelayCapacityDropTest.KnownIssuePaddingDoesNotReduceDelivery`, an expected failure.
