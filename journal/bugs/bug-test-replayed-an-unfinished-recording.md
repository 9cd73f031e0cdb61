# A test decoded the replay of an unfinished recording

**Found by** CI, where `test_broadcast_that_ends_during_its_claim_is_recorded` failed once.

**Symptom.** `zephyr replay` exited with 0 after one segment, and ffmpeg found no picture in the file.

**Cause.** The test's expectation. Its clip starts with an audio frame, which the first keyframe makes a segment of its own. The test repeated the replay until it was whole, and a replay between the commits of the two segments correctly has only the first. The decoder's error then ended the test.

We suspected the catalog's group commit. But of 100 broadcasts, the first successful replay had one segment for 11 before that change and for 6 after it. With both builds, 100 of 100 replays were whole once the broadcast was listed as finished.

**Fix.** The test waits for `is_finished`, and then requires its only replay to be whole.

**Cost.** None.
