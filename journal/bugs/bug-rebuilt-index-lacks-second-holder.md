# A rebuilt index hid segments whose second holder it had not read

**Found by** independent testing of client histories.

**Symptom.** A cell was restored from a backup while one holder was down, and the other stopped before repair. A listing succeeded with 3 of 8 segments.

**Cause.** The rebuild tolerates one unread store, but a catalog names only its own store and no marks. The listing then saw one silent holder and nothing missing.

**Fix.** The rebuild is incomplete while an unread store and any other absent one lack a repair report, so the listing asks every store.

**Cost.** Such lookups take the slower path without a quorum.

**Test.** `ListingCheckTest.FailsWhenStoreThatRebuiltIndexHasReadDepartsBeforeRepair`.
