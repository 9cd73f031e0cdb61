# The live list is collected on demand

## Problem

A backend needs all live streams with their audiences, at most 5 s old. No site may learn of a stream that nobody there asks for, and the load of a popular stream's home must
stay bounded.

## Options

| Option | Verdict |
| --- | --- |
| Ingest nodes push counts to the registrars | A lease renewal is one message for all of an edge's sessions. Counts would add an entry for each stream to it, three times over, even if nobody reads the list. |
| A collector in each cell | Needs an election, and still a constant flow of updates. |
| **The node that is asked queries the ingest nodes** | They already have the session, the codecs and the audience. No cost until the first request. |

The first two were rejected by reasoning, not measured.

A node answers a range of stream ids with one page and the first id that did not fit. Following that cursor would take one round trip for each page, so the collector splits the
remaining range and queries the parts in parallel. Sorting and JSON run on a thread of their own.

## Measurements

`benchmarks/control_api.py scenarios/small.toml`: four sites on 4 cores, round trips of up to about 110 ms, on a busy machine.

| Streams | Whole list | First 100 by `viewer_count` | Repeated |
| --- | --- | --- | --- |
| 41 | 0.12 s | | 1 ms |
| 250,001 idle sessions | 0.62 to 1.70 s (21 runs), age at most 2.44 s | 0.79 s | 1 ms |

| Frame delay of a probe stream, three runs | p50 | p99 | Maximum |
| --- | --- | --- | --- |
| At rest | 58 ms | 138, 191, 183 ms | 197 to 214 ms |
| While listing 250,001 streams | 59 to 60 ms | 175, 124, 183 ms | 184 to 223 ms |

The scenario's packet loss dominates the tail, so an effect of a few milliseconds would not show there.

## Fresher audiences

The directory reported an audience early only when it had doubled or halved, which is enough for shedding but not for a list. Now a change of over 10% is reported after 1 s, and a smaller
one still with the next refresh. `overlay_simulation`, the celebrity scenario at a twentieth of its load, 25 s, seeds 2 to 4:

| Variant | Directory entries sent | Join p95, ms |
| --- | --- | --- |
| Before | 4,748, 5,066, 5,212 | 918, 1,000, 1,103 |
| 10%, whenever the report budget allows | 5,331, 5,357, 5,680 | 955, 1,051, 987 |
| **10%, only with a full budget** | 5,055, 5,394, 5,600 | 922, 1,051, 1,013 |

The home's messages went from 22 to 25 to between 24 and 26. A wrong guess: seed 1 showed the decodable ratio falling from 0.99 to 0.94, which looked like a regression. Over
the other seeds it varies from 0.957 to 0.996 in every variant.

## Counts from the edges

That was not enough. A change of under 10% still waited up to 6 s at each of up to six levels, and the directory's audience must include prefetches, previews and the second
rendition of a switch, because they need the stream. No threshold gives 5 s, since the report budget that bounds the home's load allows one report a second at each level.

Every node is queried for the list anyway, so its page now also has the number of viewers of each stream that it serves. The collector adds them up, and a count is exactly as old as the list.
Workers send the core a change of +1 or -1 when a viewer starts or stops watching. The price is 13 bytes for each pair of a stream and an edge: by arithmetic 65 MB for one collection if the design point's
30 million viewers form 5 million pairs, against 12 MB for the streams. A count has 32 further bits of the name's digest, since two names can have the same 64-bit id.

## Nodes that have just left the view

A node that loses its site's advertiser is absent from every view for about 100 ms, and keeps its leases. Marking the list as incomplete for that time would have failed `zephyr streams list` after every death of a node.
The collection instead queries such a node until its leases must have ended: 250 ms until its exclusion, 150 ms of slack, and the longest lease of 900 ms.

Stops wait for leases and deletions for every node of the topology, so neither trusts the view. A revocation reaches a node when it returns to the view; one on the losing side of a split site admits the token until then.
