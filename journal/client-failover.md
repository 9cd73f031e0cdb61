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

## Clock translation

The usual estimate takes the sample with the least round trip and assumes symmetry. For a deadline
that can understate a frame's age. Each ping instead gives a hard upper bound of the offset and each
pong a hard lower bound; both relax at 500 ppm. Deadlines use the pessimistic bound, and alignment
the midpoint.

## Leaving a draining edge

| Option | Behavior |
| --- | --- |
| Break before make | Close the subscription, resume at the next edge. That edge's site may need a round trip to the directory and the ingest node, whose history covers only frames that can still arrive in time. |
| Make before break (chosen) | Keep both. Frames of the new edge that are ahead are held, for at most 100 ms, until the old edge has delivered up to them. |

`rolling-restart.toml`, both variants side by side, seeds 1 to 3, about 1,201,000 expected frames:

| Option | Missed frames | `decodable_ratio` |
| --- | --- | --- |
| Break before make | 397, 331, 452 | 0.9940, 0.9944, 0.9922 |
| Make before break | 19, 12, 6 | 0.9996, 0.9995, 0.9998 |

Both keep every promise, so the promises alone would not have shown the difference. On the four-site
topology it is barely visible (5 missed frames against 0 in five seeds), because its short paths
leave the history enough time.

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
