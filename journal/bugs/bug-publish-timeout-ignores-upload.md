# `zephyr publish` abandoned a backfill that was progressing

**Found by** independent testing of the clients.

**Symptom.** Over 1 Mbit/s, 1 of 659 frames was recorded.

**Cause.** Only an acknowledgement restarted the timeout, and one segment took longer.

**Fix.** Progress of the upload restarts it too. A repeated upload is no progress, so the timeout still ends a wait for a missing region.

**Cost.** None.

**Tests.** `PublisherTest.ReportsProgressOfSlowUploadButNotOfItsRepetition`.
