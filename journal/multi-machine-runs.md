# Runs across machines

## Problem

Latency is measured from a send on one machine to a receipt on another, against a 500 ms deadline. The
machines' wall clocks agreed only within tens of milliseconds, and no machine may command another.

## The time base

| Option | Verdict |
| --- | --- |
| Trust the wall clocks | Not built. The error is unknown, so no bound could be stated. |
| Take the relays' clock offsets | Not built. The checker would rely on what it judges. |
| Query the first host throughout the run | Chosen. The best sample of each 5 s window bounds the error in that window. |

| Run | `clock_error_bound_ms` |
| --- | --- |
| Three runners on one machine | 0.06 |
| 3, 12 and 50 machines | 3, 6 to 9, 8 to 11 |
| 250 machines | 19, 34, 56; 212 in the run that collapsed |

The bound follows the worst machine's worst window, so it is pessimistic: the offset is fixed before the
load starts, and later samples only widen the bound. With delay applied by the network, the bound would
be the round trip to the first host. `real-network.toml` therefore has a site without clients, whose
machine has no delay to any other: 7 ms.

A runner first killed its relays as soon as its own clients had finished, which could cut off another
machine's replay. Waiting a fixed 60 s would have cost 25 core-hours per large run. The time queries now
carry a busy flag.

## Checking 277 million frames

We considered shuffling the histories by stream and merging findings. It was not needed. A viewer's
frame takes 3 bytes, so the 250 files came to 1.6 GB, and one eight-core machine downloaded and checked
them in 37 s. The stream names are derived from the seed instead of being stored 250 times.

## Power loss

A plain power cut proves little: repair refills the store from the other copy before the replay. In
`power-loss.toml` the ingest site dies at the same moment and never returns, so the replay must come
from the disk that lost power. The runner kills the relay up to 0.5 s before the cut, which gives the
checker an exact time and leaves the page cache dirty.

Two runs lost none of 701 and 699 replayed segments. As a control, the same scenario on one machine
with `disk = "empty"` reports 348 missing. We did not run a build without `fdatasync`, and the segment
log writes with `O_DIRECT`, so the test says more about recovery than about each sync call.

## Delay and loss from the network

`real-network.toml`, three runs on three successive commits, decodable 0.9978, 0.9985 and 0.9986. The
first two lost 12 and 30 viewer-frames in the second of the link failure: the detour uses up the slack
that the 250 ms hop needs for a retransmission, and the replay burst got too little parity. After that was
changed, the third lost nothing to any failure, but 13 viewer-frames at 56 s, between the failures. With
25 streams, one lost frame of a popular stream costs about 0.001 of `decodable_ratio`.

Random scheduling delays reproduced that in virtual time, and
[longer parity blocks](loss-recovery.md#few-streams-or-little-loss) removed it. Three more runs, with seeds 1 to 3,
lost none of 1.5 million viewer-frames, with parity at 15% of the long hop's media.
