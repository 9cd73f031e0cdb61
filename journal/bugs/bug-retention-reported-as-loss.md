# Segments that retention had deleted were reported as lost

**Found by** independent testing of storage.

**Symptom.** `lost_segments` and 410 for a round trip at each deletion, and for days if the holder restarted without an index quorum.

**Cause.** The store deletes before the index knows, and the pending report was only in memory.

**Fix.** A deletion leaves a tombstone, which stays on disk until the report succeeds, and is part of the store's answer to a listing.

**Cost.** Two metadata writes for each deleted extent, under `storage/1/tombstone/`.

**Tests.** `ExpiryReportTest`.
