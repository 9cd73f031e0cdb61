# The speed of a replay from another region

## Problem

No benchmark had timed a whole native replay at an edge without a copy. `benchmarks/recordings.py benchmarks/storage/replay.toml --durations-s 600 --bitrate-kbps 3000`
does so. The nearest store is a round trip of 90 ms away, behind a link of 2 Gbit/s with 0.5% loss. Single runs, with all processes on two cores of a busy machine:

| Request | Took | Limit | How the limit was counted |
| --- | --- | --- | --- |
| Broadcast list; playlist of 600 segments | 0.26 s | 0.16 s | One round trip to a quorum of the catalog |
| One HLS segment of 770 KB | 0.31-0.38 s | 0.09 s | One round trip to the store |
| MP4 of 235 MB | 15.1 s | 0.9 s; 5.3 s | The link; the replay window of 4 MiB per round trip |
| The same at the store's own edge | 1.7 s | | |
| `zephyr replay` of 470 MB | **195.6 s** | 1.9 s; 10.1 s | As for MP4 |
| Deletion of one broadcast | 0.74 s | 0.32 s | A commit, and then the confirmation of the farthest store |

The native replay was the worst by a factor of seven. The reader had one request in flight, and each took three round trips. One learns the size
from the first chunk, one fetches the other chunks, and one repairs a loss, which 94% of the segments have among their 560 packets.

## Options

| Option | Result | Decision |
| --- | --- | --- |
| A fixed window of requests | Not built. A slow client would hold 16 MiB of the edge's 256 MiB for as long as it replays, so 16 of them would make all others wait. | |
| As many requests ahead as segments were delivered in the last second | 16.1 and 16.8 s, **12 times faster**. A client that takes a second per segment has one request ahead. | Chosen |
| The edge requests all chunks at once, with the size from the catalog | MP4 13.9 s against 14.2 and 15.1; an HLS segment 0.22-0.36 s against 0.31-0.41; the native replay unchanged. The guess was a third less for MP4, but its parts fill the window anyway. | Dropped: a small gain for a change to what proves a segment absent |

Only the current segment is retried, by the same logic as before. An early request that fails is forgotten until its turn, and a failure of the current one cancels all.
The output was byte for byte that of 0.3.1, also when the consumer blocked for 20 s, and when the edge was stopped or killed in the middle.

## What remains

The native replay is at 1.6 times the limit of the replay window. That window is deliberate: it bounds how far new segments and live media can queue behind replays.
An MP4 download is at 2.7 times that limit, because it fetches, muxes and sends one part of 8 MiB after another. Overlapping two parts would double its share of the edge's memory.
