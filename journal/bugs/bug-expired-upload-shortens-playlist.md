# With one region, an expired upload shortened a running playlist

**Found by** independent testing of playlists under restarts, with a short retention.

**Symptom.** When a killed node returned, a pinned playlist went from the entries 256-330 to 0-131, or got a new pin.

**Cause.** The node's uptime had stopped, so it still had an incomplete segment whose upload another store had already deleted. The listing took that upload for awaited, which hid every later segment.

**Fix.** No upload is awaited in an extent that a holder has deleted.

**Cost.** None.

**Test.** `StoredSegmentTest.AwaitsNoUploadThatRetentionHasDeleted`.
