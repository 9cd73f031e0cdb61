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

## Where a swipe's time goes

`benchmarks/joins/join_limit.py scenarios/swipes.toml` computes the least time: 11.2 Mbit/s of goodput, one round trip to the edge, one to the ingest node for the 58% of the joins that are cold, and a first picture that
may be 490 ms old. It has no loss, directory or handshake.

| Behind `4g`; p50, p95, p99 | Without a prefetch | After one of 400 ms |
| --- | --- | --- |
| **Limit** | 351, 658, 774 | 40, 338, 436 |
| With 80 ms of the deadline kept for a repair | 368, 680, 801 | 65, 361, 459 |
| And the 10.4 Mbit/s that the session measures | 387, 719, 848 | 90, 403, 513 |
| Simulator, swipes only; seeds 1 to 3 | 429-460, 726-838, 898-1,038 | 129-177, 410-580, 567-695 |

In traces the downlink is sending for nearly all of that time, except during a cold fetch. The last row adds what a fetch takes beyond the round trip (19 ms at p50 and 120 at p95, mostly the way through the registrar) and the repair of the last
packets. The slowest joins are cold, at 4 Mbit/s, and in the middle of a group.

| Change, each by itself; simulator | Before | After |
| --- | --- | --- |
| A holder that is behind the requester answers once it has the missing frames, instead of leaving the request to its timeout of 500 ms. A fetch, p99; one seed | 626 | 416 |
| A fast start is paced by a timer. It was woken by frames, so the downlink idled during a retransmission in the backbone. `4g`; p50, p95, p99 | 490, 900, 1,069 | 480, 878, 1,023 |
| It ends at the oldest picture that leaves one round trip for a repair | The same | 451, 867, 1,022 |
| Both | The same | 446, 841, 1,007 |
| A prefetch assumes that the watched stream will end. Swipes | 168, 582, 793 | 166, 557, 786 |
| All three | The same | 151, 497, 693 |
| The first rendition is selected again when the group arrives. Rooms | 371, 745, 1,180 | 358, 597, 694 |
| Disposable pictures are omitted. Real relays, every second picture, one run | 454, 874, 1,191 | 351, 730, 853 |

The oldest picture had been [rejected](#the-last-mile) with a margin of two round trips, on longer paths. A margin of 20 ms alone gained 10 ms more. With one round trip the simulator lost no picture in 1,353 joins; one of about 700 on real relays was late by one frame.

**The wait of 1.5 s in rooms** was always a connection's first view. A cold stream's first frame does not show its rate, so the selector chose the top rendition, and it was not due again when the group followed within 50 ms. Four hosts then shared 12 Mbit/s in
the top rendition.

### Why `deadline` broke

In seed 2 of `f6213423` on an otherwise idle VM, which waited 100 s for the host's processors against 32 and 38 s in the other seeds; its violations were not kept. Two kinds of violation can be shown, and neither is a late frame: no run had one.

- In three of six runs on a shared machine, a thread of the load generator was 385 to 1,960 ms late. Its viewers reported their gaps after the 750 ms that the checker allows, and streams fell below 99%. Such a report says `harness_saturated`.
- Before the [catch-up](catch-up.md), one withheld keyframe cost a room's viewer 61 frames, which is over 1% of a host with under 6,100 expected frames. We saw that loss in one of nine runs of the rooms alone, on a host with more. It fits that run, which had the worst rooms, at 99.7% decodable.

## Each target

Seeds 1 to 3 on real relays, on a VM that ran nothing else. Times are in ms. Every promise held in all six runs.

| Measure | Target | `feed.toml` | `swipes.toml` | What stands in the way |
| --- | --- | --- | --- | --- |
| Join p50 | 150 | Met: 15-19 | **Not in every seed**: 137-160 | Not physical. 43% of the joins in `swipes.toml` are behind `4g`, and the limits above would give about 105. |
| Join p95 | 500 | Met: 427-447 | **Missed**: 574-643; it was 692-751 | Not physical: about 430. The steps of the table above take the rest. |
| Join p99 | 800 | Met: 701-736 | **Missed**: 799-859; it was 981-1,002 | Not physical: about 640. The same. |
| Behind `4g`, p95 | 900 | Met: 822-872 | Met: 772-835 | |
| After a prefetch of 400 ms behind `4g`, p95 | 100 | | **Missed**: 610-735 with the first views, which have no prefetch. Swipes alone: 490 and 543 on a shared machine. | **Physical**: 338. A lead of 1 s allows 33, and renditions make the group smaller. |
| Its downlink bytes, over those without a prefetch | 1.15 | | Met: 0.98-1.07, in the simulator | |
| `link_cost_ratio` | 1.7 | Met: 1.64-1.67 | Met: 1.33-1.36 | |
| `decodable_ratio` | 0.9999 | Met: 1 | Met: 0.99991-0.99998 | |
| Views without a freeze | 99% | Met: no frame was lost | Met: 100% | |
| Rooms: the skew at p99; the join at p95 | 50; none | | Met: 1-1.5; 608-713, which was 869-1,002 | |

`weak-4g` across continents, with renditions, has **met** its 97%: 98.5, 99.87 and 99.97% of the video were decodable.
