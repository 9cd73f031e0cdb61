# A listener for each worker

## Problem

The first worker accepted every TCP connection and passed them to the workers in turn. While it was stalled,
nobody could join, and we suspected that it limited the join rate.

## Options

RTMP joins of `rtmp_load --joins` (64 threads) at a relay with four workers; five alternating runs of 4 s. The
machine was shared and its load average above 30, so the load generator set the rate, and the ranges are wide.

| Design | Joins per second | Per core of the relay, median (range) | First worker's CPU over the mean of the others |
| --- | --- | --- | --- |
| One listener | 3,347-8,128 | 4,229 (4,176-4,971) | +0.02 to +0.04 cores |
| A listener each, then in turn (chosen) | 3,196-6,074 | 4,096 (3,706-4,616) | none |
| A listener each; the acceptor keeps the connection | 3,665-7,070 | 4,483 (4,285-4,707) | none |

The suspicion was wrong. Accepting costs about 5 µs of a join's 230 µs, so one listener would saturate near
200,000 joins per second. The chosen design has no measurable gain in rate; it removes the dependence on one thread.

Keeping each connection where the kernel's hash puts it may save 5%, which is within the noise. It lost because each
worker has an equal share of every limit: with a random distribution one worker refuses clients while the others
have room, and a few connections with many subscriptions each load the workers unevenly. It differs from the chosen
design only in `select_worker` returning its argument.

Choosing the worker with the fewest connections was rejected without a build. A worker that refuses clients
for another reason, such as its publisher limit, keeps the fewest connections and so would get every retry.

With plain turns, a stalled worker of four would hold 44% of new clients: its listener's quarter and a quarter of
the rest. It therefore loses its turn, by the `input_time_` that the core already reads. That leaves 25%, against
25% before for three of the workers and 100% for the first.

## A second relay on the port

`SO_REUSEPORT` lets any process of the same user join a port. The first socket binds and listens without the
option and sets it afterwards, so a second relay's first socket fails, and port 0 selects an unused port.
