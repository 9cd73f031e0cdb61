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

What remains are the frames that were late during the stall. `decodable_ratio` does not show the gain, and we left it so: it counts every frame after a loss as
undecodable until the next scheduled keyframe. `max_picture_freeze_ms` and the last-mile figures follow a real decoder.

## The checker

It rejected any decode-only frame after presented video. It now follows a decoder with the publisher's record: a decode-only frame must continue that decoder's chain, and must not repeat
a picture that was decoded for presentation. It also checks what it did not before, that each frame which the library marks as decodable is.
