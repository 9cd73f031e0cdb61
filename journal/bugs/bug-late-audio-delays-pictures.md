# Late audio delayed the pictures without a limit

**Found by** independent testing of the pages. With audio 1.5 s behind, pictures were shown 1.8 s after ingest, as LIVE.

**Cause.** Both tracks shared the delay of the later one.

**Fix.** Video waits for audio by at most 80 ms. Beyond that the tracks play out of step, since the deadline comes first.

**Test.** `test_pictures_do_not_wait_past_their_deadline_for_late_audio`, in Chromium.
