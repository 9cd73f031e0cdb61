# What the pages may claim

## Problem

The WebSocket player showed LIVE on a frozen picture for 34 s. The dashboard called its dead node
healthy, and showed a link between two dead sites as up. All three kept the last good event until a
bad event replaced it, and in these faults no bad event comes. The publish page had the same fault
with a stopped camera or a hung edge.

## Options for LIVE

The first three were rejected on paper.

| Signal | Result |
| --- | --- |
| The viewer's flow state | Audio keeps it `flowing` under paused video, it knows nothing of the decoder, and it alternates below 4 fps. It only selects the status text. |
| Arrival of video frames | Misses a stopped decoder and the wait for a keyframe. |
| `framesDecoded`, as the WHEP player had it | A paused `video` element still decodes, and a 500 ms window flickers below 2 fps. |
| A presented picture in the last 1.2 s | Chosen: `drawImage` for WebSocket, `requestVideoFrameCallback` for WHEP. |

1.2 s lets video at 1 fps stay LIVE. An audio-only stream has no badge: the page starts muted and then
presents nothing, and a WHEP client cannot tell absent video from paused video.

The publish page presents nothing that proves delivery. ICE keeps the state `connected` for seconds
after an edge stops, so the page uses the counters of sent video frames and of received RTCP packets;
the edge sends transport feedback every 50 ms.

One class, `ActivityTimer`, expires all of these claims, and the dashboard's. A shorter request timeout
was rejected for the dashboard, because a slow connection would then never get a reply.

| Fault (SIGSTOP), one run each in headless Chromium | Time until the claim is gone |
| --- | --- |
| Publisher; WebSocket player, with 400 ms of playout delay | 1.63 s |
| Publisher; WHEP player | 1.54 s |
| Edge; publish page | 1.24 s |
| Node; its dashboard | 1.85 s |

## Links between dead sites

Advertisements do not expire. When two sites die together, both last advertisements say that their
link is up. Routing never reaches that link, so only `Router::take_snapshot` was wrong, and it now
drops what an unreachable site advertised. The link is `unknown` rather than `down`, because in a
partition it may work. Metrics cover only the local site's links, so `routing_link_up` was right.

## What screenshots showed

The player embedded in the dashboard moved to another edge while the control still said "Watch at lon",
so the player now names that edge. "The publisher is sending nothing" blamed a publisher whose edge
had closed it on losing its quorum; the text now says "silent or disconnected".
