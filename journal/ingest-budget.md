# One budget for what a publisher costs

## Problem

Limits applied to the size of each frame and record, not to their number. A frame costs queue entries, a segment 7.5 KB of disk, and each keyframe a copy of records of up to 128 KiB,
however small the input. One publish token was enough for a factor of 3,700 on disk, for 2 GiB of memory, and for an abort.

## Options

| Option | Verdict |
| --- | --- |
| A frame rate limit by timestamps | Not built. The publisher chooses them. |
| A frame rate limit by the clock that closes | Not built. An upload of silence, 1.4 million Opus packets of a few bytes for each hour, is ordinary and looks like the flood. |
| A smaller limit for records | Not built. It breaks a documented limit, and 4 KiB are still 340 times a keyframe of 12 bytes. |
| Records stored once for each segment | Not built. It changes the stored format and leaves the backbone and the memory as they were. |
| A rate of overhead alone | Not enough. At any rate that all-intra video needs, 12 bytes still write 64 KB. |
| A rate of overhead with back pressure, and a ratio for records | Chosen. |

`IngestBudget` counts 256 bytes for each frame, 8 KiB for each segment, and the repeated records, less the input's size. So frames of ordinary size are never limited, at any speed.
RTMP stops reading at a debt of 2 s. SRT and WHIP have no back pressure, and a native client takes a silent edge for dead, so those are closed at 16 s, like RTMP within one message.
The debt is kept for the stream's name: otherwise each reconnect would bring 250,000 free frames.

An uploaded segment counts as one frame; at 8 KiB, [a backlog closed its publisher](bugs/bug-backlog-exceeds-ingest-budget.md).

## Measurements

One relay on three cores, with another stream of 25 frames per second.

| Input | Before | After |
| --- | --- | --- |
| 2.7 MB of keyframes with a record of 32,000 units | A stall of 15 s | 0.05 s |
| The same in one message | An abort | 0.05 s |
| 209 KB of keyframes with a record of 65,000 bytes | 770 MB stored | 2.1 MB |
| 45 MB of frames of 1 byte | 2 GiB; the other publisher closed | 231 MiB; a stall of 0.14 s |
| 1.2 MB of alternating records | 1.8 GiB; a stall of 5 s | 70 MiB; 0.05 s |

## Not covered

Bytes themselves have no limit for each publisher. One token can open many connections that claim nothing, and so hold the edge's 2,000 SRT connections for 30 s at a time.
