# The expiry of sent media closes a download

**Found by** independent testing of the fixes to recordings.

**Symptom.** A slow client lost its connection when a broadcast that it had already read expired.

**Cause.** A regression of [the check for deletions](bug-download-outlives-revocation.md), which took any trim for one.

**Fix.** The check fails only for a deletion on request.

**Cost.** None.

**Test.** `DeletionCheckTest.FetchWithoutBytesSucceedsAfterTheExpiry`.
