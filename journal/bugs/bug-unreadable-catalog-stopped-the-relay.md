# An unreadable catalog block stopped a relay, or left it healthy and useless

Found by independent testing of the catalog.

**Symptom.** With `EIO` in one file, each start failed. A running member reported nothing, and no other member could then restart.

**Cause.** No I/O error counted as damage, because RocksDB's status does not tell a read from a write.

**Fix.** A wrapper of its file system reports failed reads, by the rule that all data files share.

**Cost.** A transient read error replaces the database too.

**Tests.** `DamagedCatalogTest.UnreadableFileIsReported`.
