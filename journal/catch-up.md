# Catching up after a gap

## Problem

All stalls of the [runs on 100 and 300 nodes](hundred-machines.md#what-remains) that no client machine explained had one cause: after one late frame, the edge withheld the video until a
keyframe fitted, for up to 2 s. A phone pays the same for each stall of its radio and each failover. The missing frames were in the worker's
[group of pictures](group-of-pictures.md) all the time, but the protocol allowed decode-only frames only before a session's first picture.

## Options

| Option | Verdict |
| --- | --- |
| Request a keyframe sooner | It was built before. It needs a publisher that takes requests, a round trip to it, and costs every viewer of the stream. |
| Send the group again from its keyframe | Not built. It needs no new contract, but a mean group is 1 s of video where a stall has cost 0.2 s. |
| The client asks for what it lacks | Not built. It costs a round trip, and the edge knows of every loss except a frame that is late at the client, which the client then has. |
| Never drop a reference frame in the UDP session | Not built. The audio would wait behind it, and parity is scheduled by deadlines. |
| **Both sides track the first frame that the decoder lacks, and the edge continues there** | Chosen. The session reports its drops to the subscription. |

The frames include the audio, about 2% of the bytes, so that the client verifies the chain by sequence numbers and need not trust the edge's view. They have a
message type of their own, since an edge of 0.3.1 sends chains without audio. One class now writes the fast start, the repair of a first keyframe and the catch-up.

It is a switch in the library because a program written for 0.3.1 may reset its decoder at a gap. The player and the testbed turn it on.

## Gain

Real relays, a path of 110 ms, 3 Mbit/s with a keyframe every 2 s and no keyframe requests. Each of eight viewers per row has a stall of 400 ms every 4 s.

| Decodable video, % | Before | After |
| --- | --- | --- |
| `4g`, UDP | 69.4 | 94.2 |
| `4g`, TCP | 67.2 | 93.7 |
| 1 Gbit/s and 1 ms, TCP | 75.9 | 99.1 |
| Longest freeze, ms | 2,591 | 856 |

| Decodable video, %; other cases | Before | After |
| --- | --- | --- |
| Nine streams of 16 kbit/s on one TCP connection, 150 ms from the source; stalls of 350 ms | 92.7 | 99.3 |
| The same with stalls of 600 ms | 69.7 | 93.2 |
| `weak-4g` on another continent, 3 Mbit/s; seeds 1 to 3 | 70.0; 64.1; 83.7 | 97.3; 91.1; 95.0 |

The rows without seeds are single runs, side by side. What remains are the frames that were late during the stall. `decodable_ratio` does not show the gain, and we left it so: it counts every frame after a loss as
undecodable until the next scheduled keyframe. `presentable_ratio`, `max_picture_freeze_ms` and the last-mile figures follow a real decoder.

## The backbone

A frame that the backbone has lost needs a fetch of the whole group, and we feared a storm of those. They take the path, the priority and the budget of a join's fetch, and a shed stream makes none.

| 70 streams without keyframe requests; before and after | Result |
| --- | --- |
| The link loses half its capacity; two seeds | Pictures after the fault: 135,100 and 139,300; 138,800 in both. The fetches were 0.2% of the needed bytes. |
| 165 ms with 2% loss in bursts of 20 ms, which leaves up to 0.5% of the frames unrepaired; six seeds | Pictures: 160,400 to 170,100; 167,800 to 170,400. Longest freeze: 2.0 to 2.4 s; 0.7 to 2.0 s, the long ones after a second loss during the fetch. **The fetches were 0.1 to 13% of the needed bytes.** |
| The viewers' site is cut off, and they move to the source's; one seed | Longest freeze of a viewer, p90: 1,517; 514 ms. |

A freeze cannot be shorter than the rest of the lost frame's deadline plus the round trip, about 650 ms there. Fetching only the missing frames would remove most of the bytes, and is not built. It needs a request that bypasses the watch, and would duplicate the keyframe of a publisher that takes requests.

## On 1,000 relays

Behind client machines whose networks were saturated, the edge still withheld video for seconds, although its gap notices arrived within 150 ms. We infer late acknowledgements, which a TCP sender cannot tell from a queue.
We tried a catch-up without spare rate whenever it causes no queue. With nine streams on one connection, that raised the decodable video from 92.8 to 94.1% on a path whose delay jumps, and lowered it from 34.6 to 33.6% on one
that is too slow, in one run each. It was dropped. We also suspected that one stream's burst costs the others their next frames, and limited the queue of a shared connection:

| Decodable video, %; two seeds | A burst if the next picture stays in time (kept) | Always 80 ms | 20 ms |
| --- | --- | --- | --- |
| The round trip jumps between 1 and 600 ms | 77; 80 | 68; 71 | 65; 70 |
| The rate jumps around the load | 68; 68 | 67; 70 | 64; 64 |
| 0.95 Mbit/s for 0.58 of media, with stalls of 400 ms | 93; 93 | 88; 89 | 80; 81 |

Those runs also showed that a viewer which had got only gaps stayed `idle` instead of `overdue`; 9 to 93 frames were reported late before the fix, and none after.

## Viewers that returned to a stalled edge

At 300 nodes some viewers left a stalled edge and were back 20 ms later. That is the [standby subscription](session-resumption.md#the-hang), which the history logs as a move: it ends when the first edge delivers the next frame in time. With an edge
that pauses for 100 to 400 ms, all 600 viewers did it once, and the samples that we read had a timely frame in the same millisecond. We kept it, since one short pause would otherwise move all clients of an edge.
Gap notices still count as input of the connection, but for a viewer that catches up they end with the stall.

## What went wrong

- The pacing timer of a fast start was lost when a UDP session wrote ahead of its flush, and a view then got nothing until the next swipe. The simulator has no such write; the first run on real relays showed it.
- The player read the timed metadata of decode-only frames and discarded it, so the next keyframe's repetition was ignored too.

## The checker

It rejected any decode-only frame after presented video. It now follows a decoder with the publisher's record: a decode-only frame must continue that decoder's chain, and must not repeat
a picture that was decoded for presentation. It also checks what it did not before, that each frame which the library marks as decodable is, and counts no other as decodable.
A fast start that ended at a disposable picture had that one counted as undecodable.
