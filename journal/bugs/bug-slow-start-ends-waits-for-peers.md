# A slow start ended storage's waits for other nodes before they began

**Found by** reading the code, after a slow start had admitted revoked tokens.

**Symptom.** After a start of over 2 s, a catalog member did not wait to discover its peers, and counted the time of its start as their absence.

**Cause.** The timers started at the time that was read before the disk was loaded.

**Fix.** `Storage::handle_start` starts them in the first iteration.

**Cost.** None.

**Tests.** `RevocationServiceTest.SlowStartShortensNoWaitOfTheCatalog`.
