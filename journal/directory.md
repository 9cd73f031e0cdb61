# The subscription directory

## Problem

A site may learn of a stream only when it has a viewer, and 90 sites that subscribe within 2 s must
cost the home site at most 40 entries, whatever the number of viewers and nodes. The alternatives
below were weighed on paper; only the chosen ones were built, so only they have measurements.

## One mechanism at four levels

The design describes four exchanges: node to owner, site to parent site, site to root, and root to
ingest. Each needs coalescing, refresh, expiry, re-parenting and keyframe requests. Written as four
protocols that is four sets of races. Instead one `WatchEntry` merges its watchers' interest and
reports it to one parent, and the levels differ only in how the parent is chosen and in their effect
on media. A report holds the whole interest and a generation, not a difference, so loss, duplication
and reordering need no handling. An entry whose parent is on the same node still sends a message,
which costs 1 ms of batching per level and saves a second code path. The `standby` level, added later
for [takeovers](takeover-destinations.md), needed no new message.

## Lingers instead of graft pins

In the design a graft pins its parent's subscription and ends when the header names the child, and a
child that loses its graft asks the ingest node. That takes reference counts, an inspection of routes
and a second path to the ingest node. We use time instead. A graft lasts 4 s, which exceeds the time
for the report to reach ingest. The grafting site keeps receiving for at least 7 s after its last
viewer (2 s at the node, 5 s at ingest). So no pin is needed. The price is up to 7 s of unwatched
traffic per departure. At first a graft also duplicated packets once the route carried them; the
forwarder now skips a graft that the route serves.

## A budget instead of a fixed lazy interval

The design has the root's children report about once a second. A fixed interval delays the first
viewer of an ordinary stream, which is the common case, and it bounds nothing unless the number of
children is fixed. Each entry instead has a GCRA limit: a burst of two reports, then one per 125 ms
times its parent's number of children. A lone watch passes every level at once, and a parent gets at
most 16 + 2 × 8 reports in 2 s.

`celebrity.toml` in the simulator, first 21 s:

| | `home_directory_messages` | Join p50, p95 (ms) |
| --- | --- | --- |
| As written | 30 | 122, 908 |
| Ten times the viewers | 29 | 0, 522 |
| Four times the nodes | 31 | 158, 1,006 |

The budget has a cost: a keyframe request waits for it like any report. A viewer of a popular stream
who misses one keyframe may therefore wait for the request of another site or for the scheduled
keyframe, and the slowest joins take a whole keyframe interval.

## Refreshes

Each entry refreshes on its own phase, so with the 1 ms batch delay most refreshes were a message and
an acknowledgement of their own. They are now due at multiples of 200 ms. We did not time that alone.

## The home count in large sites

The count rose from 24 or 25 to between 30 and 32 with four nodes per site. We blamed the measure, which added the peaks of a site's
nodes whether or not they coincided. It now merges the nodes' arrival times, and also counts the expedited watches that it had
missed. At first every relay logged those times, up to 256 KiB. Only the testbed reads them, so it now enables the log with
`admin.home_directory_ages`. Keeping only each node's peak window would need no option, but a site's peak can lie outside all of them.

The guess was mostly wrong: one simulated run had 33 entries at a single node. The ingest site gets about 20 from its children and
12 from the root, each at its rate limit. More nodes, like more viewers, probably just keep those limits saturated with keyframe
requests.

| Nodes per site; the star alone at 100 kbit/s, simulated, seeds 1 to 3 | 1 | 4 | 11 |
| --- | --- | --- | --- |
| `home_directory_messages` | 29, 29, 30 | 30, 29, 29 | 33, 33, 32 |

Real relays gave 24 and 23 with one node. Those with four
[collapsed](thousand-nodes.md#a-link-state-storm) on the one machine available.
