# A full store deleted a recording while its other holder restarted

Known from the documents of release 0.4.0.

**Symptom.** A store at `retention_bytes` trimmed an extent although a third store had taken a copy, and the second holder was about to return.

**Cause.** A move needs two other copies that answer, and its failure led straight to the trim.

**Fix.** The eviction waits until the holder has been absent for `replacement_delay`, and the store accepts writes meanwhile. After that time, stores that all have a limit delete their oldest recordings, as configured.

**Cost.** The store can exceed its limit by those extents for 30 s.

**Tests.** `RetentionTest.FullStoreDeletesNothingThatARestartingHolderAndAnotherStoreCanKeep`.
