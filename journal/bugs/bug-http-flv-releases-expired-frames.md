# HTTP-FLV wrote held frames after their deadline

**Found by** independent testing of the clients.

**Symptom.** If the viewer's edge was paused in the first 350 ms of a broadcast with one track, 6 frames arrived up to 2.2 s old.

**Cause.** The output waits that long for a second track. The deadline was checked when a frame entered that buffer, and not when it left.

**Fix.** If the first frame has expired by then, gaps replace the held frames, which depend on it.

**Cost.** None.

**Test.** `test_frames_that_wait_for_a_second_track_keep_their_deadline`.
