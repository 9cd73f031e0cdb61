# A damaged manifest was not reported, and suspended retention

**Found by** independent testing of client histories.

**Symptom.** After `segments/manifest` had been zeroed, no damage was reported, and each boot reset the age of every segment.

**Cause.** The manifest had no checksum, and the age of a record with an unknown uptime was not stored.

**Fix.** Each entry has a CRC32C. The store saves the uptime at which it first found such an extent, also for salvaged and restored records.

**Cost.** One metadata key under `storage/1/adoption/` for each such extent.

**Tests.** `SegmentLogTest.SetsADamagedManifestAsideAndKeepsItsValidEntries` and `RepairTest.RecordWithUnknownUptimeAgesFromItsFirstBoot`.
