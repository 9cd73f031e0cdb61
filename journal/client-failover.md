# Client failover and rolling restarts

**Problem.** A viewer may stall for at most 1 s when its edge, or its publisher's, dies or hangs, and
a planned restart should cost nothing. A killed process resets its connections; a hung or cut-off one
sends nothing, and TCP would wait for minutes.

## Detecting a silent edge

The budget for a hung publisher edge is detection, then the claim, which waits out the old lease
(about 550 ms from the last heartbeat, concurrently with detection), then the path. 250 ms of silence
plus the round trip fits inside the lease, so a shorter timeout would buy nothing for publishers and
would cause false failovers at a loaded edge, which coalesces writes for up to 100 ms.

- Silence proves nothing on an idle stream, so the client pings after 70 ms without input.
- The wait also runs from the ping, and the socket is polled before the verdict. Otherwise a client
  that was itself descheduled blames the edge.
- **Wrong guess:** one ping delay for all connections. A loaded edge writes every 100 to 135 ms, so
  its viewers pinged in every interval, and the edge benchmark showed 2,350 native viewers per core
  against 5,080 for RTMP. The delay is now 140 ms after media, with the same total, and clock pings
  went from 1 s to 4 s.

## Passing a silent site

With a site's nodes in a row in the edge list, each cost another timeout: the audit saw stalls of 1.08 to
1.21 s. The browser's connect timeout is 3 s. Only the last option was built:

| Option | Assessment |
| --- | --- |
| Skip the failed edge's site | A configured list has addresses only, and edges also fail together across sites. |
| A shorter connect timeout | Still linear in the number of nodes, and too short for TLS over a mobile link. |
| Connect to every edge at each failover | One node's failure would cause up to 32 handshakes per client. |
| After 80 ms of silence, probe ranks 1, 2, 4, 8 and so on and the last (chosen) | In virtual time, 2 to 100 silent nodes add at most 100 ms and 8 connections. |

A client whose handshakes take over 80 ms probes at each failover, but its next edge has a head start
and normally replies first. Joins, drains and redirects never probe.

## Clock translation

The usual estimate takes the sample with the least round trip and assumes symmetry. For a deadline
that can understate a frame's age. Each ping instead gives a hard upper bound of the offset and each
pong a hard lower bound; both relax at 500 ppm. Deadlines use the pessimistic bound, and alignment
the midpoint.

## Leaving a draining edge

| Option | Behavior |
| --- | --- |
| Break before make | Close the subscription, resume at the next edge. That edge's site may need a round trip to the directory and the ingest node, whose history covers only frames that can still arrive in time. |
| Make before break (chosen) | Keep both. Frames of the new edge that are ahead are held until the old edge has delivered up to them. |

`rolling-restart.toml`, both variants side by side, seeds 1 to 3, about 1,201,000 expected frames:

| Option | Missed frames | `decodable_ratio` |
| --- | --- | --- |
| Break before make | 397, 331, 452 | 0.9940, 0.9944, 0.9922 |
| Make before break | 19, 12, 6 | 0.9996, 0.9995, 0.9998 |

Both keep every promise, so the promises alone would not have shown the difference. On the four-site
topology it is barely visible (5 missed frames against 0 in five seeds), because its short paths
leave the history enough time.

The history of another run, with 17 missed frames, showed when each of the rest was lost:

| Cause | Fix |
| --- | --- |
| The hold was limited to 100 ms, less than a retransmission to the old edge | Hold until 30 ms before the frame expires, or until the old edge is silent for 400 ms |
| The old edge was closed at the new one's first frame, whose first keyframe then skipped a frame under repair | Keep both until that keyframe, or for 600 ms |
| A site of one node carried transit until it exited, which then acted as a failure | Routing avoids a site whose nodes all drain |

Together they gave 0 missed frames; they were not measured separately. The audit's gaps at link removals had
another cause: a channel that a reload closed discarded its pending packets. They now take a detour.

When a publisher moves, its new session's first packet still ends the wait for an old frame under repair: 4
frames in that run. Waiting would delay the keyframe that replaces them.

## The lease lapse after a drain

The first rolling restart of the 12-site topology passed. The same test on four sites, with cells of
three registrars, broke the deadline promise in 3 of 5 runs: the viewers of a stream that had just
moved lost 4 or 5 frames, 500 ms *after* the move, and a segment then waited for the 8 s
acknowledgement timeout. The gaps appeared at the publisher's own site too, which ruled out routing.

The new session had its quorum from its own site's registrar and the draining one. The draining node
exited about 50 ms later, with its last client, before it had released its vote at the third, distant
registrar. That registrar withheld its vote until the old lease ran out at about 700 ms, while the
lease with the departed registrar ended at about 515 ms. In between, the new edge had no quorum and
correctly dropped frames.

A draining node now stays for 1 s after its last publisher. Four seeds, missed frames of about 13,400:

| | Seed 1 | Seed 2 | Seed 3 | Seed 4 | `ack_ms_p99` |
| --- | --- | --- | --- | --- | --- |
| Exit with the last client | 64 | 104 | 80 | 21 | 7,346 to 8,263 |
| Exit 1 s later | 0 | 2 | 0 | 0 | 336 to 630 |

The same lapse remains possible when a registrar is killed within about 100 ms of handing a stream
over. It costs a gap of under 200 ms and no safety.

## Redirects

A full or draining edge names one alternative, which the client ranks directly after it. A client
that was given a single address thus survives a restart, and a long-lived client's list stays fresh
without polling `/v1/edges`. A plain address from a TLS edge is ignored, since the token would follow.
