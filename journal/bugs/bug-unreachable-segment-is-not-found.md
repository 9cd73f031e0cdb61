# With one region, HLS answers 404 for segments whose holder is down

**Found by** independent testing of storage.

**Symptom.** Of five such segments, the first got 503 and the others 404.

**Cause.** Without marks in the index, a listing names only the first of them as missing. A failed fetch took every other unlisted segment for nonexistent.

**Fix.** The status is 503 while the listing is partial or awaits a store.

**Cost.** A segment that does not exist also gets 503 then.

**Test.** `HlsListingTest.OnlyACompleteListingShowsThatASegmentDoesNotExist`.
