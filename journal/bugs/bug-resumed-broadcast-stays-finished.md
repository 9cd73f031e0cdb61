# A resumed broadcast is listed as finished

**Found by** a checked record of clients' requests.

**Symptom.** After an outage of 25 s, the original URL of a live broadcast had `EXT-X-ENDLIST`, and `is_finished` was true.

**Cause.** A listing's seal was final, and hid the registrars' session.

**Fix.** Only the ingest node's seal is final. The registrars' session overrides any other; see [the design](../reader-independent-recordings.md).

**Cost.** None.

**Test.** `ReaderIndependenceTest`, `HlsListingTest.ResumptionContinuesOnlyThePlaylistsThatHaveNotEnded`.
