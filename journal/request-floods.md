# Sharing an edge with a flooding client

## Problem

A subscription to a name that does not exist is legitimate: a viewer may arrive before the stream. It costs
4.5 KiB, three directory entries, about 10 us of the core thread, and a refresh every 3 to 6 s. Nothing limited
how many one client held, and the worker read 256 KiB of requests from each ready socket before it wrote a frame.

## Measurements

One relay on loopback with two workers, two viewers of a 50 frames/s stream (so 20 ms is no stall), and a new
viewer every 0.5 s. The machine was shared, with a load average of 13 to 55 on 32 cores; that noise is in both columns.
The flooding connections come from the viewers' own address.

| Flood | Longest stall before; after | Peak memory added before; after | Of 12 new viewers refused before; after |
| --- | --- | --- | --- |
| 45 x 4,096 names, 3 runs | 521 to 1,382 ms; 39 to 124 ms | 819 to 837 MiB; 161 to 170 MiB | 0; 0 |
| 49 x 4,096 names, 2 runs | 506 and 1,874 ms; 87 and 161 ms | 881 MiB; 173 MiB | 6; 0 |
| 45 connections that open and close new names | 3,845 ms; 130 and 187 ms | 1,285 MiB; 222 MiB | 0; 0 |
| 60 x 4,096 subscriptions to the live stream | 322 ms; 50 and 162 ms | 69 MiB; 102 MiB | 12; 0 |
| Pings whose replies are never read, 2 runs | 2,199 and 3,573 ms; 30 and 125 ms | 1,180 MiB; 6 MiB | 0; 0 |
| 45 incomplete segments of 20 MiB | 344 ms; 29 ms | 1,392 MiB; 4 MiB | 0; 0 |

Holding the names took 45% of the core thread before, and 7% after. The mechanisms were not measured one by one.

The cost to legitimate bulk clients: 6,000 viewers that join 3,000 live streams in one instant, through the load
generator's shared connections, had a join p95 of 627 and 635 ms before, and 666 and 660 ms after. In the same runs
21,000 viewers waited for their streams from one address, and every promise held. The harness was saturated in all four.

## Options

| Option | Verdict |
| --- | --- |
| A quota per address | Not built. A carrier's NAT, an L4 balancer and the testbed each put a whole audience on one address. |
| A smaller channel limit | Not built. It breaks multiplexing clients, and a flood opens more connections. |
| Refusing unknown names above a limit | Not built. The directory has no negative answer, so a live stream that is new to the worker is unknown too, and its first viewer would be refused. |
| Evicting from the largest holder at the limit | Chosen. Nobody is restricted below the limit, and a newcomer always gets the round trip that proves its stream live. |
| A request rate per connection | Not built. A reconnect resets it. A small read size needs no buffer and covers every protocol. |

Eviction alone does not bound the core's work, because a client can replace its names endlessly. `WatchPacer` does,
with one budget for the edge: equal shares would give each of 31 workers too small a burst.

## What we missed at first

The first design counted only waiting subscriptions. Repeating one *live* name fills `edge.max_viewers` just as well,
hence bulk subscriptions. WHEP offers outlive their HTTP request, so one connection could hold every session.

Idle sockets could fill `edge.max_connections`. Connections without a viewer, publisher or replay request are now in a second
`FairShareIndex`, updated at each admission: removing admitted ones lazily would count a NAT's viewers as its idle connections.
Equal addresses were ordered by their value, so a flood of one socket per address would always evict the highest one; the oldest goes now.

## Not covered

A client that opens `edge.max_connections` connections, each with one request, looks like an audience; see
`bug-one-address-holds-every-connection.md`. Each may hold about
200 KiB of incomplete requests. An audience of fewer than 8 per worker is not safe from a flood of connections
from its own address.
