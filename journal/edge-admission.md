# When an edge refuses newcomers

## Problem

At 150% of its capacity an edge must keep its admitted viewers 99% on time. Capacity depends on the
hardware, the bitrates and the protocol, so a configured viewer limit is wrong somewhere.

## First design: utilization alone

Refuse after one second over 90% of a core at the maximum write delay. One worker, 15,000 RTMP viewers
offered, about 280% of what it could serve at 100 ms on that (busy) machine:

| Arrival | Admitted | On time | p99 delay |
| --- | --- | --- | --- |
| Over 15 s | 5,406 | 100% | 238 ms |
| Within 2 s | 15,000 | 69.7% | 471 ms |

We had tested only the first row and believed the job done. A viewer costs nothing until its first
keyframe, up to 2 s later, and the delay needs another half second to reach its maximum: a flash crowd is
inside before the signal moves.

The second row also shows the reserve. An overloaded worker falls behind, so each write carries more
frames and costs less per frame: it still delivered 29.8 Gbit/s, nearly twice its rate at 100 ms. This is
why an estimate that is somewhat too high does no harm.

## Options for the flash crowd

- A fixed join rate would also throttle churn, which adds no load. Not built.
- Adding an assumed cost per new viewer to the utilization counts twice, because the adaptive delay holds
  the utilization near 50% over a wide range of loads. By our arithmetic it would have refused at half the
  capacity. Not built.
- Chosen: admit up to `measured viewers * 0.9 / utilization`, where measured viewers are the lowest count
  of the last 3 s, and always up to 5,000. The utilization includes everything the measured viewers cost,
  so the estimate errs low, and it grows geometrically when viewers are cheap. Viewers that share a
  connection count once, since the cost is per write.

With the limit, the 2 s crowd left 6,362 viewers admitted and 100% on time (p99 380 ms).

## A starved worker

Utilization was CPU time over wall time. On a machine with more runnable threads than cores, a worker
with 14,000 viewers reported 30 to 55% while frames expired everywhere, and refused nobody. We did not
establish how much of that loss was the worker's, since the core threads were starved too; but a worker
that never sleeps is at its limit whatever share it gets. Utilization is now the greater of CPU time and
time spent outside the wait. The edge still does not refuse clients when only the core thread is saturated.
