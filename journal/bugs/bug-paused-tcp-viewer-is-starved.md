# A TCP viewer that had paused got no video afterwards

**Found by** a scenario in which 60 of 80 viewers stop reading for 6 s. It broke `stall` with each of three seeds, by waits of 1.0 s; 0.3.0 had none over 45 ms.

**Cause.** Since a blocked socket is sampled (bug-tcp-viewer-loses-audio-behind-first-burst.md), the meter sees the few bytes that still enter a full receive buffer.
Bytes were queued throughout those intervals, so they counted as the capacity of the path. The stall kept that estimate from expiring, and after the pause no keyframe fitted it.

**Options.**

| Option | Result |
| --- | --- |
| Do not sample a blocked socket | Not built: it restores the earlier bug. |
| Never measure while the receive window is the limit | Not built: a slow reader, such as a proxy with a slow client, would get no lower rendition. `test_renditions.py` relies on that. |
| Measure the reader by the right edge of its window | Not built: the edge moves in steps of up to half of the buffer, and it needs a second estimator. |
| An interval with a closed window and no progress for 200 ms is no sample, and restores the estimate from before the window closed | Chosen. 200 ms was already the length from which an interval "contains a stall". |

**Result.** The longest waits of the three seeds are 41, 46 and 41 ms, and every frame is on time. Pauses of 0.7, 1.2, 2.5 and 6 s in one run: 43 ms, against 2,000 ms before.

**Cost.** A reader whose window opens less often than every 200 ms is not measured. It gets no lower rendition, and skips to a keyframe after each stall.

**Tests.** `TcpReaderTest` and `test_viewers_get_video_again_after_pauses_of_any_length`.
