# A damaged table footer aborted every start

Found by independent testing of the catalog.

**Symptom.** Eight bytes 0xff in a footer of the catalog caused SIGABRT without a message.

**Cause.** The footer has no checksum, and RocksDB allocates the size that it states.

**Fix.** The wrapper of its file system checks the footer's block handles against the file before RocksDB reads them.

**Cost.** One more read for each opened table.

**Tests.** `DamagedCatalogTest.DamagedTableFooterIsReported`.
