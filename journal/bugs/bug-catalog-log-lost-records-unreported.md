# Damage to the catalog's log dropped synced records without a report

Found by an independent review of the code against its libraries.

**Symptom.** After one flipped bit in a record length, a broadcast had no times, and no file was reported. A truncated manifest and a deleted directory did the same.

**Cause.** RocksDB takes such damage for a torn write.

**Fix.** Each commit writes its number, and a file beside the database repeats it; see [the design](../erasure-on-proof.md#lost-commits-of-the-catalog).

**Cost.** Two more keys and one unsynced write of 12 bytes for each group commit. A start opens the database twice.

**Tests.** `DamagedCatalogTest.FlippedBitLosesNoValueUnreported` and `TruncatedOrAbsentFileLosesNoValueUnreported`.
