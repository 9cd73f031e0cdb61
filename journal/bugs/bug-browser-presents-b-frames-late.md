# The browser player presents reordered pictures after the deadline (open)

**Found by** independent testing of the clients.

**Symptom.** With x264's default B-frames, a quarter of the pictures are drawn up to 617 ms after their ingest at 25 frames per second, and 1,400 ms at 5. They arrive in time.

**Cause.** A reference picture is ingested before the B-frames that are presented before it, and so waits for its composition offset.

**Why it is open.** At 5 frames per second that wait alone exceeds 500 ms. At 25, subtracting it from the delay would leave the B-frames 200 ms for
the backbone and the last mile, which is less than an intercontinental path takes. No fix has been built.

**Test.** `browser_presents_b_frames_late`, expected to fail.
