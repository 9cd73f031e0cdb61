# When an RTMP publisher is told to start

## Problem

RTMP has no ticket, so the edge reads the quorum and claims for the client. Between the two it needs a
round trip with the client, or an edge that wakes from a pause could claim for an abandoned connection.
The design took that round trip from the first media after `NetStream.Publish.Start`.

That media begins with the session's only keyframe for the next 2 s, and it ages while the claim runs.
The audit found the consequence in its first six minutes: viewers followed a reconnect after 2.14 s and
after 2.41 s, against a promise of 2 s, in about 1 of 60 RTMP sessions. In the second case the claim
took 480 ms, so the keyframe had expired at the ingest edge itself. No scenario had shown it, because
the testbed's publishers are native: they wait for the acceptance and take keyframe requests.

## Options

| Option | Result |
| --- | --- |
| Date the held frames from the acceptance | Not built: frames older than 500 ms would be played as fresh. |
| Require a keyframe interval of 1.5 s or less | Not chosen: 2 s is the usual encoder setting. |
| Ping after the ticket, claim on the reply, and send `Publish.Start` on acceptance | Chosen. The encoder's first keyframe is sent into an accepted session. |

The ping is as strong as the media was: the client answers a message that left after the ticket was
read. A client that ignores pings is told to start after 400 ms and takes the old path.

SRT has no message that makes a sender wait, so it keeps the old path and its dependence on the keyframe
interval. [audit.md](audit.md) has the reconnect times after the change.
