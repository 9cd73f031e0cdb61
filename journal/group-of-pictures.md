# One group of pictures for joins and repairs

## Problem

In `feed.toml` about half of all joins are a site's first for their stream, and waited for a keyframe. There were two partial mechanisms: a
[worker's cache](fast-start.md) from its first fast start on, and a [repair](reference-frames.md) for a session's first 3 s. The burst also
ignored the downlink, or was refused outright.

Unless stated otherwise, the figures are from `feed.toml` cut to 40 streams, 60 viewers without a profile and 24 behind `4g`, for 30 s on
4 cores of a busy machine. That has more cold joins (68%) and more `4g` viewers than the original.

## Where the group comes from

| Option | Verdict |
| --- | --- |
| Request it when the first packet names the ingest node, as the repair did | Two round trips, up to 700 ms. Kept as the fallback, and for lost first keyframes, where the watch tree may be broken. |
| A request of its own along the watch tree | Not built. It needs its own rate limit at the home site. |
| **A list of requesters in the watch** | Chosen. One round trip, and no further directory entry. A site with a receiver answers instead of passing it on, which merges a celebrity's requests. |
| Start the last mile with the first bytes of the reply | Not built. With 1% loss on each hop, the first missing packet is usually near the start of 300. |

A cold join, from the node's watch (267 fetches; 30 streams, no last mile), in ms:

| Leg | p50 | p90 | p95 |
| --- | --- | --- | --- |
| Round trip to the ingest node | 159 | 242 | 265 |
| First live frame, beyond that | 22 | 72 | 90 |
| Complete group, after the first live frame | 35 | 167 | 189 |
| Total | 212 | 386 | 468 |

The second row includes the wait for the next frame, the batches of the directory, and the detour through the root. The third is one retransmission on
the longest hop. [join-time.md](join-time.md) has what was done about them.

## The last mile

The first design sent the burst and the newest frame at once, so live frames expired behind it. Refusing it on shared or slow paths made those
viewers wait for a keyframe. Now a subscription stays in decode-only mode, keeps 80 ms of queue, and goes live at the first picture that can
arrive in time. A warm join behind `4g` takes about 430 ms at the median: 60 ms of round trip, and 380 KB at 11 Mbit/s less the stream's own 3.

TCP was at first no faster than waiting (1,056 ms for 430 KB at 12 Mbit/s, simulated), because the socket was sampled every 150 ms.
With a sample at each paced write it is 473 ms.

## What each step gained

| Step; seed 1 | Join p50, p95, p99 | Cold without a profile, p95 | `decodable_ratio` | Link cost |
| --- | --- | --- | --- | --- |
| Before | 424, 1,846, 2,148 | 1,777 | 0.9987 | 2.63 |
| Fetch, pacing and [short lingers](lingers.md), measured together | 196, 793, 1,061 | 474 | 0.99992 | 1.76 |
| No skipping before the first keyframe; history for a site that returns at once | 191, 791, 988 | 468 | 1 | 1.75 |

Alternating the versions over seeds 1 to 3 gave a p50 of 414-478 before and 201-218 after, a p95 of 1,810-1,842 and 797-825, and a link cost of 2.58-2.65 and
1.73-1.78. One run of the old version had a saturated harness. Relay CPU rose by 7 to 13%, for about 12% more delivered frames.
The full scenario ran only with the new version; [docs/guides/joins.md](../docs/client-results.md#joins) has it.

## Wrong guesses

- The remaining losses were single audio frames, which we took for link loss. Their sequence numbers were just below multiples of 160, the
  keyframes: a joining node let its first keyframe skip frames that awaited a retransmission. That was harmless while nobody decoded before it.
- A site that fetches seemed to need no history, which would send about 275 ms twice. But a node that returns within a round trip of its departure
  starts at frames that are still on their way, and then lacks those in between. We inferred this from one gap of four frames.

## Prefetch

A client turns prefetched live frames into decode-only ones by itself, so the swipe needs no round trip. An older edge rejects an unknown message, so
`RequestKeyframe` ends the prefetch; there it only requests a keyframe.

| Mode; 14 viewers behind `4g` each, one run | Join p50, with first views | Downlink MB for 1,000 expected pictures |
| --- | --- | --- |
| None | 531 | 13.0 |
| `edge`, 400 ms ahead | 404 | 13.2 |
| `frames`, 400 ms ahead | 224 | 14.0 |
| `frames`, 1 s ahead | 41 | 13.2 |

The groups watched different streams, so the last column is only rough. A p95 of 100 ms is out of reach at 400 ms: beside the watched stream, 12 Mbit/s leave
about 5 to catch up with, and a group of 1.5 s takes 1 s of that. Starting every swipe on the lowest rendition would fit, but costs about 2 s of low quality in a
median view of 6 s, and a second backbone round trip when cold. [join-time.md](join-time.md#the-first-rendition) does that only where the catch-up is slow.

## One connection, or the stream's owner

`swipes.toml` at about an eighth of its clients, two seeds, with one to three nodes per site:

| | One connection | `stream_affinity` |
| --- | --- | --- |
| Swipe behind `4g`, p50 | 479, 486 | 499, 491 |
| `in_site_copy_ratio` | 0.17, 0.15 | 0.05, 0.02 |
| Decodable video of rooms behind `4g` | 100%, 100% | 97.6% with `deadline` broken, 100% |

Joins hardly differ, probably because a viewer soon has a connection to each of so few nodes. But a room on several connections has several budgets for one
downlink. Feeds and rooms therefore use one connection. In a site of 12 nodes that costs about two in-site copies ([stream-affinity.md](stream-affinity.md)).

## The first rendition

| Option | Result |
| --- | --- |
| 14.6 KB per round trip, as before | A viewer of 1.2 Mbit/s and 40 ms started on 1.5 Mbit/s; 98.9% on time in 12 s. |
| Always the lowest on a new connection | Still 98.9%: a top keyframe from just before the join was sent while the lower rendition was on its way. A simulated fast TCP viewer was still on the lowest after 11 s. |
| **Half that window, the proven rate on a used connection, and no start on such a keyframe** | Both tests of slow viewers keep the deadline. |

The slow rise was a bug of the TCP meter. It stopped its close sampling once a probe was acknowledged, before the probe's interval had ended, and so
spread the probe over 150 ms more. Each probe raised the estimate by about a fifth; now it is 2.8 times, and the simulated viewer is on top after 4 s.
Larger probes, which we tried first, changed little.

A room's streams join together, before their loads are known, and the first took the top rendition. Dividing the rate by the number of subscriptions
raised the decodable video behind `4g` from 99.3% to 99.8% for 4 hosts, and from 98.2% to 98.4% for 9 (one run each). The skew was 2 ms at p99.
