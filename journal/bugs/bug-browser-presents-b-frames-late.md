# The browser player presents reordered pictures after the deadline

**Found by** independent testing of the clients.

**Symptom.** With x264's default B-frames, a quarter of the pictures are drawn up to 617 ms after their ingest at 25 frames per second, and 1,400 ms at 5. They arrive in time.

**Cause.** A reference picture is ingested before the B-frames that are presented before it, and so waits for its composition offset.

**Options.**

| Option | Verdict |
| --- | --- |
| Define the promise at the arrival | Rejected: it narrows "never played late". |
| Only skip late pictures | Not enough: a quarter of the pictures at 25 frames per second, on every path. |
| Subtract the longest wait from the delay | Leaves 270 ms at 25 frames per second, and nothing at 5. Audio that arrives after the delay is dropped, so distant viewers would lose their sound. |
| Subtract the longest wait that leaves 50 ms beyond the path's least delay, and skip what is still late | **Chosen** (`PlayoutDelayLimiter`). |

**Cost.** With x264's defaults at 25 frames per second, the buffer against repairs shrinks by 130 ms, and a path of over 220 ms loses the pictures with the longest wait.
At 5 frames per second a quarter of the pictures wait 1 s, so no player can show them in time. A battle between a stream with B-frames and one without is misaligned by the 130 ms.

**Test.** `test_pictures_with_b_frames_are_drawn_within_their_deadline`.
