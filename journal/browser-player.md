# Browser playout

All runs: `tests/e2e/benchmark_browser.py`, `cgk` to `gru` in the `steady` topology, 720p30 at
2.8 Mbit/s, headless Chromium without a GPU, on 32 cores shared at a load average near 45. A probe reads
a frame index from the displayed pixels, so no figure is the player's own. A freeze is over 100 ms
between pictures.

## When to present a frame

The path takes about 190 ms, and a retransmission on its longest hop adds about 170 ms to that frame and
to those behind it. Three alternating runs of 20 s each:

| Playout delay | Send to display p99, ms | Frames displayed, % | Freezes |
| --- | --- | --- | --- |
| On arrival | 409, 370, 415 | 57, 74, 63 | 54, 35, 53 |
| 300 ms | 346, 359, 424 | 93, 94, 75 | 7, 4, 56 |
| 400 ms (chosen) | 431, 425, 429 | 100, 100, 99.5 | 0, 0, 0 |
| 440 ms | 466, 470, 461 | 100, 100, 100 | 0, 0, 0 |

Presenting on arrival halves the median and barely moves the p99. An adaptive delay would serve nearby
viewers sooner, but two streams of a battle need the same delay, and each change is audible; not built.

Ingest time plus a delay would copy the publisher's jitter into the audio. The player maps media time
to local time by the windowed minimum of ingest time minus media time, and both tracks share that mapping.

## A slow machine showed late pictures

Two 720p streams side by side had a p99 of 579, 643 and 499 ms, with no freeze. The first guess was the
clock mapping. Timing the calls showed 10 ms of main thread per software `drawImage`; the decoder's
callbacks share that thread, so it fell behind, and the player drew every late picture. On a starved
machine the delay reached 2.6 s. Skipping pictures past the deadline frees the thread: the same test
then showed 402-416 ms (one run each). The benchmark's p99 became 542, 454 and 438 ms, and the skew p99
went from 118, 150 and 71 ms to 113, 48 and 14. At 360p the skew p99 is 18, 27 and 30 ms, which points to
software drawing as the remaining cause.

## WHEP

Chromium sizes its own jitter buffer, which is often too small for the next retransmission.
`jitterBufferTarget` in the page would need the path's delay, which only the edge knows. The edge
therefore sends libwebrtc's playout-delay header extension: 380 ms minus the mean frame age, with 50 ms
of room to adapt. It costs 8 bytes per video packet, and nearby viewers now wait about 380 ms too.

Three alternating runs were inconclusive: 2, 6 and 10 freezes without it, and 3, 2 and 11 with it. The
machine's load varied between them, so we ran both binaries at the same time, six runs of 25 s each:

| | Send to display p99, ms | Frames displayed, % | Freezes |
| --- | --- | --- | --- |
| Chromium's own buffer | 369-473 | 85.0-97.5 | 9, 30, 37, 14, 2, 3 |
| Header extension | 393-452 | 98.0-99.9 | 0, 4, 0, 0, 0, 0 |

The first version wrote the current value into retransmissions. They keep their sequence number, so that
reused an AES-GCM nonce with a different header. Review caught it before it was merged; each sent frame
now keeps its value.

## System sleep

`performance.now()` can stop in system sleep. Afterwards the frames in the socket buffer and in the
playout queue looked fresh. The test blocks the page for 3 s and hides that time from
`performance.now()`; the player then showed pictures that were 3.4 s old. No real suspend was tested.

| Option | Verdict |
| --- | --- |
| Drop frames until the next pong | A buffered pong confirms the old offset, and the playout queue is not covered. |
| Use `Date.now()` for all times | A backward step would make late frames look fresh, and `ingestTimeMs` is public on the `performance.now()` scale. |
| Compare the two clocks; when the wall clock gains over 250 ms, reconnect and discard the queue | Chosen. A connection rarely survives sleep anyway. A forward step of the wall clock costs one failover and the queued 400 ms. |
