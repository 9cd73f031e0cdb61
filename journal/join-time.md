# The tail of the join time

## Problem

With [one group of pictures for all joins](group-of-pictures.md), the median join met its target and the tails did not. Runs of real relays on a busy machine
could not resolve a change of 50 ms, so `join_simulation` now runs a scenario through the simulated backbone, the edge's subscriptions and the last-mile session.
It has no CPU time and loses no request. For the whole of `feed.toml` it gave 11, 486 and 775 ms, where real relays gave 61, 540 and 817.

The figures are in ms, from seeds 1 and 2 together. "Feed" is `feed.toml` with 40 streams, 60 viewers without a profile and 30 behind `4g`.

## The cold path

| Feed; p50, p95 | First live frame beyond the round trip | Group after that frame | Join without a profile | Join behind `4g` | Link bytes |
| --- | --- | --- | --- | --- | --- |
| Before | 18, 84 | 33, 177 | 45, 393 | 520, 972 | 1 |
| **Parity on the reply** | 18, 81 | 0, 90 | 44, 292 | 493, 862 | 1.023 |
| The newest picture sent with the reply, alone | 11, 79 | 41, 180 | 43, 386 | 522, 939 | 1.011 |
| Both | 12, 80 | 2, 91 | 42, 280 | 509, 854 | 1.030 |

A reply has about 300 datagrams, so nearly every one lost some on a long link and waited a round trip for them. It keeps its priority below live media, and
a full link gives it no parity. The newest picture saves the wait for the next frame, about 10 ms; we left it out.

What remains beyond the round trip is mostly the watch's way through the stream's registrar. A viewer's site cannot know the ingest node before it asks, and
a direct request would undo the bound on a celebrity's home load.

## The last mile

| Idea; `4g` without renditions | p50, p95 | Verdict |
| --- | --- | --- |
| Before | 481, 853 | |
| Go live at the oldest picture that arrives in time, not at the newest | 476, 846 | Dropped. The backbone, the queue and the time for a repair leave about 100 ms of the deadline, which is 35 ms of catching up. |
| Parity on the end of the burst | At best 453, 835, which a path without loss gives | Not built. |

The rest is the link. A group of age `t` at 3 Mbit/s has `0.72 + 2.7 t` Mbit, and 12 Mbit/s leave about 7.5 for it. With the round trip and the wait for the next
keyframe as the alternative, a warm join takes up to 700 ms, and up to 900 at 4 Mbit/s. Only a smaller group shortens that.

## The first rendition

A fast start took the best rendition that the downlink sustains, which leaves it the least rate to catch up with. It now also has to catch up within
200 ms plus the round trip to the ingest node, which a lower rendition may cost. The viewer moves up at a keyframe after 1 s.

| Renditions of 100, 50 and 20% | Before: p50, p95 | Limit of 200 ms | Limit of 50 ms | Pictures of the top rendition |
| --- | --- | --- | --- | --- |
| `4g` | 491, 847 | 421, 858 | 413, 879 | 95%, 77%, 66% |
| `weak-4g` | 802, 1,406 | 628, 1,022 | 595, 1,041 | 59%, 49%, 48% |
| Rooms of four behind `4g` | 640, 1,126 | 461, 835 | 475, 792 | 19%, 22%, 23% |

The rule first applied to every rate. A fast link has proven only what it was sent, so it started low for nothing; the rule now needs a measured capacity.
With that, `4g` had 449, 835 and rooms 488, 959.

A cold start in a lower rendition took two round trips to the ingest node, since only the main stream's frames announce renditions. A connection that has once
started low now fetches the lowest rendition together with the main stream. The table has swipes only, since a connection's first view gains nothing.

| p50, p95 | `4g` | `4g` with a prefetch | Rooms of four | Top pictures on `4g` |
| --- | --- | --- | --- | --- |
| Before | 448, 842 | 104, 543 | | 85% |
| Both fetches at once | 444, 831 | 75, 461 | 391, 684 | 84% |
| The limit then omits the round trip | 426, 822 | 75, 435 | 386, 686 | 82% |
| **Such a connection's lower bound counts as its capacity** | 389, 745 | 39, 412 | 376, 650 | 75% |

A stream of 3 Mbit/s does not keep the measurement of 12 Mbit/s fresh, which is why the last step matters. A stream without renditions costs such a connection one idle watch.

## Limits of the targets that are missed

| Target | Limit |
| --- | --- |
| A p95 of 100 after a prefetch of 400 ms behind `4g` | The request and the first byte take 60 ms, and a cold fetch 340 at p95, so the slowest prefetches have sent nothing when the swipe ends. Beside the watched stream, half a group then takes 600 ms. The p95 was 564 to 677 on real relays, and 412 with renditions in the simulator. A lead of 1 s had a median of 41. |
| A p95 of 900 behind `4g` | 870 to 952 in six runs. Warm joins have 618 to 754, against the 700 to 900 that the link allows for the oldest groups. Cold ones add the round trip, 260 at p95. |
| 150, 500 and 800 in `swipes.toml` | 43% of its joins are behind `4g`, so its p95 is their p88 and its p99 their p98. The others have 21, 320 and 558 at worst. |

## Real relays

The figures in [docs/guides/joins.md](../docs/client-results.md#joins) are from `f6213423`, before [rooms anticipated their new hosts](renditions.md#a-host-who-starts-in-a-watched-room).
Seed 2 of `swipes.toml` broke `deadline` there. Its violations were not kept, so the cause is unknown. That run had the worst rooms (99.7% decodable), and its VM waited 100 s for
the host's processors, against 32 and 38 s in the others. With the later change, three runs of the rooms alone on a busy machine kept every promise, with a `decodable_ratio` of 0.9993 to 0.9999.
One run of the whole scenario there had no violation, but a saturated harness and rooms at 99.4%.
