# A permission error discarded the catalog and the event log

Found by independent testing of the operator's tools.

**Symptom.** After one start as root, the service user's relay set the intact database aside.

**Cause.** RocksDB reports a failed open of `CURRENT` as an invalid argument, which counted as damage.

**Fix.** The database is first opened for reading, which states the real error, and the start fails.

**Cost.** None.

**Tests.** `DamagedCatalogTest.FileWithoutReadPermissionFailsTheStartAndStays`.
