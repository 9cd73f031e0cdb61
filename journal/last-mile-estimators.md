# How many rate estimators the last mile needs

Four classes estimated the rate of a client's link. Each had its own constants and its own bugs, so we tried to merge them.

| Path | Input | Estimator |
| --- | --- | --- |
| Native UDP, both directions | The send and arrival time of each packet | `last_mile::CapacityEstimator` |
| WHEP | The same, from transport-wide feedback | The same [since this comparison](whep-last-mile.md) |
| TCP to a viewer | Acknowledged bytes and windows from `TCP_INFO`, at one system call for each sample | `TcpDownlinkMeter` |
| TCP from a publisher | Sent and delivered bytes, every few milliseconds | `DeliveryRateEstimator` |

TCP gives no arrival times, so only the last two can share code. We put each in the place of the other, without tuning, and ran the tests that simulate those links.

| Exchange | Result |
| --- | --- |
| The publisher's estimator at the edge | The frame selection and rendition tests deliver as before. A reader's pause changes the estimate, which is the fault that once starved paused viewers. It needs a dense history, so we sampled every write: 1,000 system calls in 20 s on a fast path, against a bound of 134. Two tests of the first measurement fail too. |
| The edge's meter in the publisher | Both tests of the recovery after a dip of the uplink fail; the other 11 uplink tests pass. We did not trace why. The meter also lacks the round-trip estimate that sizes the publisher's window. |

Three remain. A common class would need the sparse sampling and the receive window of one, and the drain of the other, and would share only a filter of about 20 lines.
