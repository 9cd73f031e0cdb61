# Admission of phones

Target: at three times an edge's capacity, 90% of the peak goodput, and the admitted viewers 99.9% decodable. **Met in two of three runs.**

## Problem

Of 4,500 phones with 3 Mbit/s, one worker served 2,804, at 41% decodable. The limit followed the dips of a utilization that keyframes make uneven, and each
refused client sent 5 subscriptions and 14 pings per second.

## Design

A connection reserves its transport's assumed cost, scaled by a mean over a keyframe interval. Refused viewers back off and do not ping. The gains were not measured separately.

| Run, 4,500 offered | Served | Decodable from their first frame | Gbit/s |
| --- | --- | --- | --- |
| `hot-110ms-quic`, a machine that ran nothing else | 1,313; 1,497; 1,190 | 93.5%; 100%; 100% | 3.36; 4.29; 3.42 |
| `overload-phones`, a busy machine; most end on TCP, so this is only about 1.2 times the capacity | 4,410; 4,257; 3,928 | 94.2%; 99.4%; 99.6% | 11.8; 10.4; 10.7 |
| `overload-phones-long-tail`, the same | 3,284; 3,124 | 100% | 9.5; 8.7 |

The peak was not measured in these runs; the worker used 91 to 100% of a core in the first row. The long tail with 11,000 viewers gave no result, because the
benchmark's publishers start together with its viewers, and the saturated edge refused them.

## Measuring while the worker fills

The scale first came only from the connections older than 4.25 s, while the utilization included the younger ones. So in a ramp it stayed at the assumed cost, and the worker
refused viewers at half its capacity. Lower assumed costs would be wrong on a real interface, where a viewer costs nearly twice as much as on loopback.
Instead, a connection counts from its first frame, and both means cover the same 2 s.

| One worker, native viewers of one stream | Before | After |
| --- | --- | --- |
| 2,400 offered in 9 s, one run each: served; on time | 2,358; 95.9% | 2,400; 100% |
| 1,800 offered in 14 s, on a VM where a core serves over 3,000 | All, in two runs | All in two runs; 1,668 and 92% on time in a third, at a load average over 50 |

The worker also became about 1.15x cheaper between those columns. In the unit test's model, the first refusal comes at 80 to 90% of capacities from 1,400 to 4,000.

## Wrong guesses

- Adding the cost of recent viewers to the current utilization counted them twice, and refused at 580 viewers.
- Reserving at a WHEP offer let offers that never connect fill the worker.
- Viewers that wait for a stream look cheap. 3,323 were admitted, and stayed at 9% decodable once it started. Charging them in full would let idle connections fill an edge, so the worker evicts instead.
- Eviction on a standing queue hardly fired: the monitor did not see the UDP socket, which held 116 MB. Its timer also ran only every 280 ms, behind other handlers.
- Eviction alone did not end the overload, since evicted clients kept probing. A full worker now discards their late datagrams.

## Not solved

In that case the queue now drains in about 2 s, but eviction overshoots (3,694 to 620 viewers, for a capacity near 1,500), and one run relapsed at 1,550 viewers.
The wait of the oldest datagram keeps growing after the load fits, until the input of the overload has been served, and each sample of that growth evicts another tenth. `KnownIssueEvictsOnlyTheViewersBeyondTheCapacity` models it.
